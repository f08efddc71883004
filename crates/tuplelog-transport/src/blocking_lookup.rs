//! Runs lookups that can block without bound, such as DNS queries and reads of a network file system.
//!
//! Such a lookup cannot be cancelled. In the blocking pool of the runtime, the abandoned ones would
//! delay all other blocking work. So each has its own thread, and a caller joins the one for its key.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{io, thread};

use futures_util::FutureExt;
use futures_util::future::Shared;
use tokio::sync::oneshot;

type Lookup<T> = Shared<oneshot::Receiver<Result<Vec<T>, Arc<io::Error>>>>;

/// The lookups whose result no caller has received yet.
#[derive(Debug)]
pub(crate) struct BlockingLookups<K, T>(Mutex<BTreeMap<K, Lookup<T>>>);

impl<K, T> Default for BlockingLookups<K, T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Clone + Ord + Send + 'static, T: Clone + Send + 'static> BlockingLookups<K, T> {
    /// Returns the result of `look_up(key)`. The result of a lookup that all callers have abandoned
    /// goes to the next one, so a source that is slower than every timeout is still of use.
    pub async fn run_lookup(
        &self,
        key: &K,
        look_up: impl FnOnce(K) -> io::Result<Vec<T>> + Send + 'static,
    ) -> io::Result<Vec<T>> {
        let lookup = self.find_or_start_lookup(key, look_up)?;
        let result = lookup.clone().await;
        let mut lookups = self.lock_lookups();
        if lookups.get(key).is_some_and(|current| current.ptr_eq(&lookup)) {
            lookups.remove(key);
        }
        result.map_err(io::Error::other)?.map_err(|cause| io::Error::new(cause.kind(), cause))
    }

    fn find_or_start_lookup(
        &self,
        key: &K,
        look_up: impl FnOnce(K) -> io::Result<Vec<T>> + Send + 'static,
    ) -> io::Result<Lookup<T>> {
        let mut lookups = self.lock_lookups();
        if let Some(lookup) = lookups.get(key) {
            return Ok(lookup.clone());
        }
        let ((sender, receiver), argument) = (oneshot::channel(), key.clone());
        // The child of a fork during the start of a thread can abort when it starts one itself.
        let _guard = crate::defer_fork();
        thread::Builder::new()
            .name("tuplelog-lookup".into())
            .spawn(move || _ = sender.send(look_up(argument).map_err(Arc::new)))?;
        Ok(lookups.entry(key.clone()).or_insert(receiver.shared()).clone())
    }

    fn lock_lookups(&self) -> MutexGuard<'_, BTreeMap<K, Lookup<T>>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn abandoned_lookup_is_joined_and_delays_no_other_key() {
        let lookups = BlockingLookups::default();
        let (sender, receiver) = mpsc::channel();
        let blocked = lookups.run_lookup(&"a", move |_| Ok(vec![receiver.recv().unwrap()]));
        assert!(blocked.now_or_never().is_none());
        assert_eq!(lookups.run_lookup(&"b", |_| Ok(vec![2])).await.unwrap(), [2]);
        sender.send(1).unwrap();
        for expected in [1, 3] {
            assert_eq!(lookups.run_lookup(&"a", |_| Ok(vec![3])).await.unwrap(), [expected]);
        }
    }
}
