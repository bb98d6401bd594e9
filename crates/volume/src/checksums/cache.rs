//! The pages of all tables that stay in memory. One budget covers the host, so a large disk gets what the others do not need.
//!
//! Invariant: a page is found only under the generation with which it was read. Suppose that page 7 is cached at generation 3,
//! and that a merge gives it generation 4. Nobody asks for the old page again, and the next read replaces it.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use quick_cache::sync::Cache;

use super::table::Page;

/// What a page takes, together with its place in the cache.
const PAGE_BYTES: u64 = 4200;

/// The generation and the contents of each table's pages. Until a budget is set, it has room for one disk of 16 GiB.
static PAGES: LazyLock<Cache<(u64, u64), (u32, Page)>> = LazyLock::new(|| Cache::new(4096));

/// Sets how much memory the cached checksums of this process may take. Each MiB describes about 1 GiB of data.
pub fn set_checksum_cache_bytes(bytes: u64) {
    PAGES.set_capacity(bytes / PAGE_BYTES);
}

/// One table's part of the cache, which is freed when this is dropped.
#[derive(Debug)]
pub(super) struct CachedPages {
    table: u64,
    has_any: bool,
}

impl Default for CachedPages {
    fn default() -> Self {
        static TABLES: AtomicU64 = AtomicU64::new(0);
        Self {
            table: TABLES.fetch_add(1, Relaxed),
            has_any: false,
        }
    }
}

impl CachedPages {
    pub(super) fn get(&self, page: u64, generation: u32) -> Option<Page> {
        let (cached, sums) = PAGES.get(&(self.table, page))?;
        (cached == generation).then_some(sums)
    }

    pub(super) fn insert(&mut self, page: u64, generation: u32, sums: Page) {
        self.has_any = true;
        PAGES.insert((self.table, page), (generation, sums));
    }
}

impl Drop for CachedPages {
    fn drop(&mut self) {
        if self.has_any {
            PAGES.retain(|(table, _), _| *table != self.table);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_tables_share_one_budget_and_give_their_pages_back() {
        set_checksum_cache_bytes(64 << 20);
        let (mut tables, sums) = (<[CachedPages; 2]>::default(), Page::from([7]));
        let mut fill = |table: usize, pages| {
            (0..pages).for_each(|page| tables[table].insert(page, 1, sums.clone()));
            let found = (0..pages).filter_map(|page| tables[table].get(page, 1));
            found.count()
        };
        assert_eq!(fill(0, 10_000), 10_000);
        fill(1, 50_000);
        assert!(std::sync::Arc::strong_count(&sums) as u64 <= (64 << 20) / 4096);
        assert!((0..10_000).all(|page| tables[0].get(page, 2).is_none()));
        drop(tables);
        assert_eq!(std::sync::Arc::strong_count(&sums), 1);
    }
}
