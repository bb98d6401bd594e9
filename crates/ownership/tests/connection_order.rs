//! The order between the writes of connections that share an attachment.

use tidewater_ownership::{ConnectionNumber, ConnectionOrder};

const OLD: ConnectionNumber = ConnectionNumber(1);
const NEW: ConnectionNumber = ConnectionNumber(2);

#[test]
fn a_first_write_waits_for_the_writes_that_older_connections_have_begun() {
    let mut order = ConnectionOrder::default();
    let earlier = order.begin_write(OLD, 0..512);
    order.begin_write(NEW, 0..512);
    assert!(order.is_clear(OLD) && !order.is_clear(NEW));
    assert!(order.end_write(earlier), "the waiting write is not woken");
    assert!(order.is_clear(NEW));
}

#[test]
fn an_older_connection_that_writes_later_must_show_life_and_delays_nobody() {
    let mut order = ConnectionOrder::default();
    order.begin_write(NEW, 0..512);
    assert_eq!(order.begin_write(OLD, 0..512).newest_writer, NEW);
    assert!(order.is_clear(OLD) && order.is_clear(NEW));
}

#[test]
fn a_read_waits_only_for_the_older_writes_that_it_overlaps() {
    let mut order = ConnectionOrder::default();
    let earlier = order.begin_write(OLD, 512..1024);
    order.begin_write(OLD, 4096..8192);
    order.begin_use(NEW);
    order.begin_write(OLD, 0..512);
    assert!(order.is_clear_for(NEW, &(0..512)) && order.is_clear_for(NEW, &(1024..4096)));
    assert!(!order.is_clear_for(NEW, &(1023..1024)));
    assert!(order.end_write(earlier), "the waiting read is not woken");
    assert!(order.is_clear_for(NEW, &(0..4096)) && !order.is_clear_for(NEW, &(0..4097)));
}
