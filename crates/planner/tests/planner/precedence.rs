//! Every pair of orders, in every state, from one table.

use tidewater_planner::OrderKind::{self, *};
use tidewater_planner::{Claim, Stake, steering};

/// Each order that can want a disk, and whether it is paused or waits for a host.
const ORDERS: [(OrderKind, bool); 11] = [
    (Failover, false),
    (Operator, false),
    (Evacuation, false),
    (Following, false),
    (Return, false),
    (Preparation, false),
    (Operator, true),
    (Evacuation, true),
    (Following, true),
    (Return, true),
    (Preparation, true),
];

/// Each row is the one of [`ORDERS`] that has made the disk's move, and each column its rival. An `x` says that
/// the rival takes the disk. The first part is for a move that is queued or only prepared, and the second for one
/// that has been admitted.
const TABLE: [[&str; 2]; 11] = [
    ["...........", "..........."],
    ["x..........", "x.........."],
    ["xx.........", "x.........."],
    ["xxx........", "x.........."],
    ["xxxx.......", "x.........."],
    ["xxxxx......", "x.........."],
    ["xxxxxx.....", "x.........."],
    ["xxxxxxx....", "x.........."],
    ["xxxxxxxx...", "x.........."],
    ["xxxxxxxxx..", "x.........."],
    ["xxxxxxxxxx.", "x.........."],
];

fn claim(index: usize, stake: Stake) -> Claim {
    let (kind, is_stalled) = ORDERS[index];
    Claim {
        kind,
        is_stalled,
        stake,
    }
}

/// Whether `rival` gets the disk. The order in which the two are listed must not matter.
fn takes(rival: Claim, maker: Claim) -> bool {
    let [first, last] = [[rival, maker], [maker, rival]].map(|both| steering(both, |it| *it));
    assert_eq!(first, last);
    first == Some(rival)
}

#[test]
fn each_pair_of_orders_follows_the_table_and_neither_takes_the_disk_back() {
    for (maker, row) in TABLE.into_iter().enumerate() {
        for (stake, marks) in [Stake::Tentative, Stake::Firm].into_iter().zip(row) {
            assert_eq!(marks.len(), ORDERS.len());
            for (rival, mark) in marks.chars().enumerate() {
                let pair = (claim(rival, Stake::None), claim(maker, stake));
                assert_eq!(takes(pair.0, pair.1), mark == 'x', "{pair:?}");
                let is_taken_back =
                    takes(claim(maker, Stake::None), claim(rival, Stake::Tentative));
                assert!(mark != 'x' || !is_taken_back, "{pair:?}");
            }
        }
    }
}

#[test]
fn a_disk_with_no_move_goes_to_the_first_of_the_table() {
    for higher in 0..ORDERS.len() {
        for lower in higher + 1..ORDERS.len() {
            assert!(takes(claim(higher, Stake::None), claim(lower, Stake::None)));
        }
    }
}
