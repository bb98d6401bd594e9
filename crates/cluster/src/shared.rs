//! The containers that make a copy of the whole [`State`](crate::State) cost a microsecond, however large the fleet is.
//!
//! Invariant: a copy never changes when its original does, and the two share all that has not changed since.
//!
//! Suppose that the planner holds a copy, and a host reports. The leader then copies only the few nodes that lead to that
//! host's status, and the planner goes on seeing the old one. With no copy about, the change is made in place.
//!
//! A collection that grows with the fleet, and changes often, is one of `imbl`'s or a [`Table`]. Any other is [`Shared`].

use std::borrow::Borrow;
use std::hash::Hash;
use std::ops::{Deref, DerefMut, Index, RangeBounds};
use std::sync::Arc;

/// A value that is copied whole when it is first changed while a copy of the state has it too.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Shared<T>(Arc<T>);

impl<T> From<T> for Shared<T> {
    fn from(value: T) -> Self {
        Self(Arc::new(value))
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: Clone> DerefMut for Shared<T> {
    fn deref_mut(&mut self) -> &mut T {
        Arc::make_mut(&mut self.0)
    }
}

impl<'a, T> IntoIterator for &'a Shared<T>
where
    &'a T: IntoIterator,
{
    type Item = <&'a T as IntoIterator>::Item;
    type IntoIter = <&'a T as IntoIterator>::IntoIter;

    fn into_iter(self) -> Self::IntoIter {
        self.0.as_ref().into_iter()
    }
}

/// A hash map of large values. Each has an allocation of its own, so a change of one copies none of its neighbours.
#[derive(Clone, Debug)]
pub struct Table<K, V>(imbl::HashMap<K, Arc<V>>);

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self(imbl::HashMap::new())
    }
}

impl<K: Clone + Eq + Hash, V: Clone> Table<K, V> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.0.contains_key(key)
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.0.get(key).map(Arc::borrow)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.0.get_mut(key).map(Arc::make_mut)
    }

    /// Changes the value under `key`, and returns it apart from the table.
    pub fn change(&mut self, key: &K, change: impl FnOnce(&mut V)) -> Option<Arc<V>> {
        let value = self.0.get_mut(key)?;
        change(Arc::make_mut(value));
        Some(Arc::clone(value))
    }

    /// The value under `key`, which is first given the default if it has none.
    pub fn entry(&mut self, key: &K) -> &mut V
    where
        V: Default,
    {
        Arc::make_mut(self.0.entry(key.clone()).or_default())
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> + Clone {
        self.0.iter().map(|(key, value)| (key, &**value))
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> + Clone {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> + Clone {
        self.iter().map(|(_, value)| value)
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.0.insert(key, Arc::new(value));
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.0.remove(key).map(Arc::unwrap_or_clone)
    }
}

impl<K: Clone + Eq + Hash, V: Clone> Index<&K> for Table<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        &self.0[key]
    }
}

/// A [`Table`] that is listed in the order of its keys. Finding a name in a tree of 10,000 reads a dozen others, so this
/// keeps a hash map beside the tree.
#[derive(Clone, Debug)]
pub struct SortedTable<K: Ord, V> {
    table: Table<K, V>,
    sorted: imbl::OrdMap<K, Arc<V>>,
}

impl<K: Ord, V> Default for SortedTable<K, V> {
    fn default() -> Self {
        Self {
            table: Table::default(),
            sorted: imbl::OrdMap::new(),
        }
    }
}

impl<K: Ord, V> Deref for SortedTable<K, V> {
    type Target = Table<K, V>;

    fn deref(&self) -> &Table<K, V> {
        &self.table
    }
}

impl<K: Clone + Hash + Ord, V: Clone> SortedTable<K, V> {
    pub fn range(&self, range: impl RangeBounds<K>) -> impl Iterator<Item = (&K, &V)> {
        (self.sorted.range(range)).map(|(key, value)| (key, &**value))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.sorted.iter().map(|(key, value)| (key, &**value))
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    /// Stores or removes the value under `key`, and returns the former one.
    pub fn set(&mut self, key: K, value: Option<V>) -> Option<V> {
        self.sorted.remove(&key);
        let former = self.table.remove(&key);
        if let Some(value) = value.map(Arc::new) {
            self.sorted.insert(key.clone(), Arc::clone(&value));
            self.table.0.insert(key, value);
        }
        former
    }
}
