//! Tells the control leader the strings of which match keys hold only a digest, so that `status` can
//! show them. No call waits for this, and a process without such strings sends nothing.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::key::{MAX_REPORTED_STRING_COUNT, is_reportable_string};
use tuplelog_protocol::timing::COMMANDS;
use tuplelog_protocol::tuple::{Pattern, Template, Tuple};
use tuplelog_protocol::value::Value;

use crate::call::Call;
use crate::context::{Context, Purpose};
use crate::transfer::Transfer;

/// `status` shows only the default routing key of a tuple.
const SHOWN_TUPLE_FIELD_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct LongStringReporter {
    /// The most recently used string is the first.
    strings: VecDeque<String>,
    report_at: Option<Instant>,
    interval: Duration,
}

impl LongStringReporter {
    pub fn collect_strings(&mut self, now: Instant, call: &Call) {
        let (tuples, templates): (&[Tuple], &[Template]) = match call {
            Call::Put(tuples) => (tuples, &[]),
            Call::PutAndTakeEach(tuples, templates) | Call::PutAndReadEach(tuples, templates) => {
                (tuples, templates)
            }
            Call::TakeEach(templates) | Call::MatchFrom { templates, .. } => (&[], templates),
            Call::Transfer(Transfer::Put(tuple)) => (std::slice::from_ref(&tuple.fields), &[]),
            Call::Take { template, .. }
            | Call::Transfer(
                Transfer::Locate { template, .. } | Transfer::LocateFrom { template, .. },
            )
            | Call::Read { template, .. }
            | Call::TakeMany { template, .. }
            | Call::ReadAll { template, .. } => (&[], std::slice::from_ref(template)),
            _ => return,
        };
        for value in tuples.iter().flat_map(|tuple| tuple.0.iter().take(SHOWN_TUPLE_FIELD_COUNT)) {
            self.collect_value(now, value);
        }
        for pattern in templates.iter().flat_map(|template| &template.0) {
            if let Pattern::Equal(value) = pattern {
                self.collect_value(now, value);
            }
        }
    }

    fn collect_value(&mut self, now: Instant, value: &Value) {
        if let Value::Str(text) = value
            && is_reportable_string(text)
        {
            let index = self.strings.iter().position(|known| known == text);
            let known = index.and_then(|index| self.strings.remove(index));
            self.strings.push_front(known.unwrap_or_else(|| text.clone()));
            self.strings.truncate(MAX_REPORTED_STRING_COUNT);
            self.report_at.get_or_insert(now);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.report_at
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        if self.report_at.is_none_or(|report_at| report_at > context.now) {
            return;
        }
        // Reports are not logged, so they repeat for the next control leader.
        self.interval =
            (self.interval * 2).clamp(COMMANDS.min_warning_interval, COMMANDS.warning_interval);
        self.report_at = Some(context.now + self.interval);
        context.cancel(|purpose| matches!(purpose, Purpose::ReportStrings));
        let request = ControlRequest::ReportStrings(self.strings.iter().cloned().collect());
        context.send_control(request, Purpose::ReportStrings);
    }
}
