//! The order between the writes of connections that share an attachment.

use tidewater_ownership::{ConnectionNumber, ConnectionOrder};

const OLD: ConnectionNumber = ConnectionNumber(1);
const NEW: ConnectionNumber = ConnectionNumber(2);

#[test]
fn a_first_write_waits_for_the_writes_that_older_connections_have_begun() {
    let mut order = ConnectionOrder::default();
    let earlier = order.begin_write(OLD);
    order.begin_write(NEW);
    assert!(order.is_clear(OLD) && !order.is_clear(NEW));
    assert!(order.end_write(earlier), "the waiting write is not woken");
    assert!(order.is_clear(NEW));
}

#[test]
fn an_older_connection_that_writes_later_must_show_life_and_delays_nobody() {
    let mut order = ConnectionOrder::default();
    order.begin_write(NEW);
    assert_eq!(order.begin_write(OLD), NEW);
    assert!(order.is_clear(OLD) && order.is_clear(NEW));
}
