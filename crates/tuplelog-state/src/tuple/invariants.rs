//! Recomputes the pins, waiters and counters of a tuple shard, and compares them with the state.

use std::collections::BTreeMap;

use tuplelog_protocol::call::DeterminantPosition;

use super::TupleState;
use super::determinants::DeterminantTotals;

impl TupleState {
    pub(super) fn assert_pins_and_counters(&self) {
        let live_logs = self.sessions.iter().map(|(_, session)| &session.data.determinants);
        let mut pin_counts = BTreeMap::new();
        let mut totals = DeterminantTotals::default();
        for log in live_logs.chain(&self.garbage.finished_logs) {
            log.assert_counters(&self.store);
            log.iter_pins().for_each(|tuple| *pin_counts.entry(tuple).or_default() += 1);
            log.add_to_totals(&mut totals);
        }
        assert_eq!(self.determinant_totals, totals);
        self.store.assert_invariants(&pin_counts);
    }

    pub(super) fn assert_waiters(&self) {
        let mut owned_count = 0;
        for (process, session) in self.sessions.iter() {
            let waiters = session.data.waiters.iter();
            for (&index, &id) in waiters.filter(|(_, id)| self.waiters.contains(**id)) {
                let waiter = self.waiters.get(id);
                assert_eq!((waiter.process, waiter.index), (process, index));
                let position =
                    DeterminantPosition { sequence: session.row.last_call.sequence, index };
                assert!(
                    session.data.determinants.get(position).is_none(),
                    "{waiter:?} has an outcome"
                );
                owned_count += 1;
            }
        }
        assert_eq!(self.waiters.len(), owned_count, "a waiter belongs to no session");
        for waiter in self.waiters.iter() {
            let records = self.store.iter_from(Default::default());
            let mut keys = records.filter_map(|(_, record)| record.get_live_key(waiter.space));
            assert!(
                !keys.any(|key| waiter.template.matches(key.fields())),
                "{waiter:?} has a match"
            );
        }
    }
}
