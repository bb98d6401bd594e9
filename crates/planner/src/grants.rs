//! Shares a rack's capped uplink among its hosts. A host's share is called its grant.

/// What one host would send to other racks, in bytes per second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Demand {
    /// What standbys and forwarded guests want, which goes ahead of moves.
    pub standbys: u64,
    /// What the host's moves want.
    pub moves: u64,
    /// What its background streams want, which goes last.
    pub background: u64,
}

/// Moves keep a fifth of the uplink, whatever standbys want. The share is a judgement.
const MOVES_SHARE_DIVISOR: u64 = 5;

/// A host that has no grant, because it sends nothing out of its rack, may use this fraction of the
/// cap until it gets one. The value is a judgement, and was not measured.
pub const IDLE_GRANT_DIVISOR: u64 = 100;
/// The least grants of all hosts together take no more than this fraction of the uplink.
const FLOORS_DIVISOR: u64 = 10;

/// One grant for each demand, which together never exceed `uplink`. Standbys are served first,
/// then moves, then background streams, and what is left is headroom for all.
///
/// No host is left with next to nothing. A guest there may begin to use a disk in another rack while the
/// controllers are down, and this grant is then all that it has.
pub fn share_uplink(uplink: u64, demands: &[Demand]) -> Vec<u64> {
    let hosts = demands.len() as u64;
    let floor = uplink / IDLE_GRANT_DIVISOR.max(hosts * FLOORS_DIVISOR);
    let grants = share_by_priority(uplink, demands);
    if grants.iter().all(|grant| *grant >= floor) {
        return grants;
    }
    let rest = share_by_priority(uplink - floor * hosts, demands);
    rest.into_iter().map(|grant| floor + grant).collect()
}

fn share_by_priority(uplink: u64, demands: &[Demand]) -> Vec<u64> {
    let wanted_by_moves = demands
        .iter()
        .map(|demand| demand.moves)
        .fold(0, u64::saturating_add);
    let kept_for_moves = wanted_by_moves.min(uplink / MOVES_SHARE_DIVISOR);
    let mut grants = vec![0; demands.len()];
    let left = fill(
        &mut grants,
        uplink - kept_for_moves,
        demands.iter().map(|demand| demand.standbys),
    );
    let left = fill(
        &mut grants,
        left + kept_for_moves,
        demands.iter().map(|demand| demand.moves),
    );
    let left = fill(&mut grants, left, demands.iter().map(|it| it.background));
    fill(&mut grants, left, demands.iter().map(|_| u64::MAX));
    assert!(
        grants.iter().sum::<u64>() <= uplink,
        "the grants exceed the uplink"
    );
    grants
}

/// Adds `budget` to `grants`, shared max-min fairly according to `wants`. Returns the part that
/// nobody wants.
fn fill(grants: &mut [u64], mut budget: u64, wants: impl Iterator<Item = u64>) -> u64 {
    let mut wants: Vec<_> = wants.zip(grants).collect();
    wants.sort_by_key(|(want, _)| *want);
    let sharers = (1..=wants.len() as u64).rev();
    for ((want, grant), sharers) in wants.into_iter().zip(sharers) {
        let given = want.min(budget / sharers);
        *grant += given;
        budget -= given;
    }
    budget
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn standbys_go_first_and_moves_share_the_rest() {
        let mover = Demand {
            standbys: 0,
            moves: 1000,
            background: 0,
        };
        let grants = share_uplink(
            1000,
            &[
                Demand {
                    standbys: 400,
                    moves: 0,
                    background: 0,
                },
                mover,
                mover,
            ],
        );
        assert_eq!(grants, [400, 300, 300]);
    }

    #[test]
    fn standbys_cannot_starve_a_move() {
        let demands = [
            Demand {
                standbys: 5000,
                moves: 0,
                background: 0,
            },
            Demand {
                standbys: 0,
                moves: 1000,
                background: 0,
            },
        ];
        assert_eq!(share_uplink(1000, &demands), [800, 200]);
    }

    #[test]
    fn background_streams_get_only_what_moves_leave() {
        let demand = |moves, background| Demand {
            standbys: 0,
            moves,
            background,
        };
        assert_eq!(
            share_uplink(1000, &[demand(700, 0), demand(0, 1000)]),
            [700, 300]
        );
    }

    #[test]
    fn a_host_with_only_background_streams_keeps_a_share_beside_a_move_that_fills_the_uplink() {
        let demand = |moves, background| Demand {
            standbys: 0,
            moves,
            background,
        };
        let mut demands = vec![demand(u64::MAX, 0), demand(0, u64::MAX)];
        assert_eq!(share_uplink(10_000, &demands), [9900, 100]);
        demands.resize(40, demands[1]);
        assert_eq!(share_uplink(10_000, &demands)[..2], [9025, 25]);
    }

    #[test]
    fn what_nobody_wants_is_headroom() {
        let demands = [
            Demand {
                standbys: 100,
                moves: 0,
                background: 0,
            },
            Demand {
                standbys: 300,
                moves: 0,
                background: 0,
            },
        ];
        assert_eq!(share_uplink(1000, &demands), [400, 600]);
    }
}
