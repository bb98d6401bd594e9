//! The connections of one stream. Its own connection keeps its order, and frames on its lanes arrive at any
//! time. The real [`Order`] decides which frames are written or compared ahead of their turn.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use tidewater_mirror::{Clearance, EarlyComparison, Frame, Inbound, Item, Message, Order};
use tidewater_volume::{CopyQueue, Volume};

use crate::random::any;

/// The frames that have been sent, and that have not had their turn at the receiver.
#[derive(Debug)]
pub(crate) struct Lanes {
    replica: Arc<Volume>,
    /// How many of the frames with a payload go on lanes.
    percent: u8,
    order: Order,
    /// What is on the stream's own connection. The first has the number `next`.
    frames: VecDeque<Frame>,
    next: usize,
    /// How many frames `order` has been told have arrived, and have been applied.
    arrived: usize,
    applied: usize,
    on_lanes: BTreeMap<usize, Frame>,
    clearances: BTreeMap<usize, Clearance>,
    comparisons: BTreeMap<usize, EarlyComparison>,
}

impl Lanes {
    pub(crate) fn new(replica: &Arc<Volume>, inbound: &mut Inbound) -> Self {
        let order = Order::default();
        inbound.follow(&order);
        Self {
            replica: Arc::clone(replica),
            percent: any(&[0, 50, 90]),
            order,
            frames: VecDeque::new(),
            next: 0,
            arrived: 0,
            applied: 0,
            on_lanes: BTreeMap::new(),
            clearances: BTreeMap::new(),
            comparisons: BTreeMap::new(),
        }
    }

    /// Decides whether `item` goes on a lane.
    pub(crate) fn wants(&self, item: &Item) -> bool {
        let has_payload = !matches!(item, Item::Ready(frame) if frame.payload.is_empty());
        has_payload && fastrand::u8(..100) < self.percent
    }

    /// Puts `frame` on the stream's own connection.
    pub(crate) fn send(&mut self, frame: Frame) {
        self.frames.push_back(frame);
    }

    pub(crate) fn send_on_lane(&mut self, number: usize, frame: Frame) {
        self.on_lanes.insert(number, frame);
    }

    /// Returns whether the frame whose turn it is has been sent.
    pub(crate) fn has_next(&self) -> bool {
        self.frames.front().is_some_and(|frame| {
            !matches!(frame.message, Message::OnLane(_)) || self.on_lanes.contains_key(&self.next)
        })
    }

    /// Reads some way ahead on the stream's own connection, and may let any one lane write its frame.
    /// Returns whether one has. The frames that were taken before must have been applied.
    pub(crate) fn run_ahead(&mut self) -> io::Result<bool> {
        self.order.applied(self.next - self.applied);
        self.applied = self.next;
        self.read_ahead(any(&[1, 4, usize::MAX]));
        self.compare_early()?;
        let cleared = (self.clearances.keys()).filter(|number| self.on_lanes.contains_key(number));
        let is_awaited = self.clearances.contains_key(&self.next);
        let chosen = fastrand::choice(cleared.copied().collect::<Vec<_>>());
        let Some(number) = chosen.filter(|_| is_awaited || fastrand::bool()) else {
            return Ok(false);
        };
        let nothing_left = Message::Blocks(Vec::new()).into();
        let frame = self.on_lanes.insert(number, nothing_left);
        let (frame, clearance) =
            (frame.zip(self.clearances.remove(&number))).expect("it was chosen");
        let frame = (frame.message, frame.payload.concat().into());
        clearance.write(&self.replica, frame, &CopyQueue::default())?;
        Ok(true)
    }

    /// May compare any one frame that is still waiting for its turn.
    fn compare_early(&mut self) -> io::Result<()> {
        self.comparisons = self.comparisons.split_off(&self.next);
        let chosen = fastrand::choice(Vec::from_iter(self.comparisons.keys().copied()));
        if let Some((number, early)) = chosen.and_then(|it| self.comparisons.remove_entry(&it)) {
            let frame = &mut self.frames[number - self.next];
            let whole = (frame.message.clone(), frame.payload.concat().into());
            let (message, payload) = early.run(&self.replica, whole, &CopyQueue::default())?;
            (frame.message, frame.payload) = (message, vec![payload]);
        }
        Ok(())
    }

    /// Takes the frame whose turn it is, if that is there, no lane has yet to write it, and it `is_wanted`.
    pub(crate) fn next_if(&mut self, is_wanted: impl Fn(&Message) -> bool) -> Option<Frame> {
        self.read_ahead(1);
        let frame = self.on_lanes.get(&self.next).or(self.frames.front())?;
        if !self.has_next()
            || self.clearances.contains_key(&self.next)
            || !is_wanted(&frame.message)
        {
            return None;
        }
        let own = self.frames.pop_front();
        let frame = self.on_lanes.remove(&self.next).or(own);
        self.next += 1;
        frame
    }

    /// Tells `order` of the first `count` frames on the stream's own connection.
    fn read_ahead(&mut self, count: usize) {
        for frame in (self.frames.iter().take(count)).skip(self.arrived - self.next) {
            let early = self.order.early_comparison(&frame.message, &self.replica);
            (self.comparisons).extend(early.map(|early| (self.arrived, early)));
            let clearance = self.order.arrive(&frame.message, &self.replica);
            (self.clearances).extend(clearance.map(|clearance| (self.arrived, clearance)));
            self.arrived += 1;
        }
    }
}
