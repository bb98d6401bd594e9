use super::*;

fn host(name: &str) -> HostName {
    name.parse().unwrap()
}

fn member(vm: &str, scope: ApartScope) -> Needs {
    let group = "db".to_owned();
    Needs {
        vm: Some(vm.to_owned()),
        apart: Some(Apart { group, scope }),
        ..Needs::default()
    }
}

/// The host ash, in the rack north, and the rest of a layout.
#[derive(Default)]
struct Ash {
    traits: Traits,
    compute: Option<Compute>,
    presence: Presence,
}

impl Ash {
    fn takes(&self, needs: &Needs, seat: Seat) -> Result<(), Unfit> {
        let candidate = Candidate {
            name: &host("ash"),
            rack: "north",
            up: true,
            is_closed: false,
            is_insisted_on: false,
            has_room: true,
            traits: &self.traits,
            compute: self.compute.as_ref(),
        };
        may_take(&candidate, needs, seat, self.presence.of(needs))
    }
}

#[test]
fn a_member_keeps_other_owners_out_of_its_scope_but_not_their_standbys() {
    for (scope, there, is_refused) in [
        (ApartScope::Host, "ash", true),
        (ApartScope::Host, "birch", false),
        (ApartScope::Rack, "birch", true),
    ] {
        let (first, second, mut ash) = (member("a", scope), member("b", scope), Ash::default());
        ash.presence.enter(&first, &host(there), "north");
        assert_eq!(ash.takes(&second, Seat::Disks).is_err(), is_refused);
        assert_eq!(ash.takes(&second, Seat::Standby), Ok(()));
        assert_eq!(ash.takes(&first, Seat::Owner), Ok(()));
        ash.presence.leave(&first, &host(there));
        assert_eq!(ash.takes(&second, Seat::Owner), Ok(()));
    }
}

#[test]
fn labels_and_the_largest_file_bind_every_seat() {
    for seat in [Seat::Owner, Seat::Disks, Seat::Standby] {
        let mut ash = Ash::default();
        let needs = Needs {
            require: [("zone".into(), "eu".into())].into(),
            largest_disk_bytes: 20,
            ..Needs::default()
        };
        ash.traits.labels.insert("zone".into(), "us".into());
        assert!(matches!(ash.takes(&needs, seat), Err(Unfit::Label(..))));
        ash.traits.labels.clone_from(&needs.require);
        ash.traits.file_bytes_max = Some(19);
        assert_eq!(ash.takes(&needs, seat), Err(Unfit::FileSize(19)));
        ash.traits.file_bytes_max = Some(20);
        assert_eq!(ash.takes(&needs, seat), Ok(()));
    }
}

#[test]
fn disks_may_join_their_machine_where_it_breaks_a_rule() {
    let (mut ash, mut needs) = (Ash::default(), member("b", ApartScope::Host));
    (ash.presence).enter(&member("a", ApartScope::Host), &host("ash"), "north");
    needs.resides_on = Some(host("ash"));
    assert_eq!(ash.takes(&needs, Seat::Owner), Ok(()));
}

#[test]
fn a_machine_gets_only_what_is_not_promised_to_others() {
    let share = |memory_bytes, vcpus| Share {
        memory_bytes,
        vcpus,
    };
    let mut compute = Compute {
        free: share(10, 8),
        processors: Some(4),
        unmet: [7].into(),
        ..Compute::default()
    };
    compute.promise("a", share(4, 2));
    compute.promise("b", share(6, 6));
    let ash = Ash {
        compute: Some(compute),
        ..Ash::default()
    };
    for (share, processors, prerequisite, answer) in [
        (share(6, 6), 4, 1, Ok(())),
        (share(7, 6), 4, 1, Err(Unfit::Memory(7))),
        (share(6, 7), 4, 1, Err(Unfit::Processors(7))),
        (share(6, 6), 5, 1, Err(Unfit::Processors(6))),
        (share(6, 6), 4, 7, Err(Unfit::Lacks("an ISO".into()))),
    ] {
        let needs = Needs {
            machine: Some(MachineNeeds {
                share,
                processors,
                prerequisites: vec![(prerequisite, "an ISO".into())],
                ..MachineNeeds::default()
            }),
            ..member("b", ApartScope::Host)
        };
        assert_eq!(ash.takes(&needs, Seat::Owner), answer);
        assert_eq!(ash.takes(&needs, Seat::Disks), Ok(()));
    }
}
