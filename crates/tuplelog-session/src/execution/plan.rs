//! Validates a call of the program and splits it into steps.
//!
//! The split depends only on the arguments and on what is fixed for the space and the process, so every
//! incarnation gives a call the same sequence numbers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use smallvec::SmallVec;
use tuplelog_protocol::call::{Access, Selector, TupleBody};
use tuplelog_protocol::codec;
use tuplelog_protocol::gang::WorkerShape;
use tuplelog_protocol::ids::ShardId;
use tuplelog_protocol::key::{TemplateKey, TupleKey, has_both_orders};
use tuplelog_protocol::limits::{
    MAX_CALL_PART_COUNT, MAX_INLINE_BYTES, MAX_LONG_PUT_TUPLE_COUNT, MAX_RECORD_BYTES,
    MAX_STREAM_COUNT, MAX_STREAMED_TUPLE_BYTES,
};
use tuplelog_protocol::space::{Candidates, KeyRouting, Space, SpaceVersion};
use tuplelog_protocol::tuple::{ArgumentError, Pattern, Template, Tuple, validate_name};
use tuplelog_protocol::value::Value;

use crate::call::{COLLECTIVE_TAG, Call, CallOutput, Exchange};
use crate::execution::step::{PlannedTuple, Routed, Step, Storage};
use crate::transfer::{StreamedTuple, Transfer, TransferOutput};

/// The most bytes in the command of a `spawn`, with one terminator per argument.
const MAX_COMMAND_BYTES: usize = 64 << 10;

/// How the tuples that the steps return become the output of their call.
pub(crate) enum OutputShape {
    Done,
    Tuple,
    Tuples,
    /// The steps return the tuples out of order; these are their indexes in the output.
    ReorderedTuples(Vec<usize>),
    Value,
    /// The match is neither decoded nor, if it is large, downloaded. It is here once the step has it.
    Located(Option<TupleBody>),
    Slices,
    /// The next requested chunk.
    Chunk,
    /// `Done`, once a shard has confirmed the incarnation.
    IncarnationCheck,
}

impl OutputShape {
    /// Builds the output, and leaves `tuples` empty.
    pub fn build_output(&mut self, tuples: &mut Vec<Tuple>) -> CallOutput {
        match self {
            Self::Done | Self::IncarnationCheck => CallOutput::Done,
            Self::Located(body) => CallOutput::Transfer(TransferOutput::Located(body.take())),
            Self::Chunk | Self::Slices => unreachable!("the executor returns it"),
            Self::Tuple => CallOutput::Tuple(tuples.drain(..).next()),
            Self::Tuples => CallOutput::Tuples(std::mem::take(tuples)),
            Self::ReorderedTuples(indexes) => {
                let ordered: BTreeMap<_, _> = indexes.iter().zip(tuples.drain(..)).collect();
                CallOutput::Tuples(ordered.into_values().collect())
            }
            Self::Value => {
                let value = tuples.drain(..).flat_map(|tuple| tuple.0).next();
                CallOutput::Value(value.expect("a record has a match, and a tuple has a field"))
            }
        }
    }
}

pub(crate) struct Planner {
    routing: KeyRouting,
    max_inline_length: usize,
    space_version: SpaceVersion,
    /// Whether the next call began in a log of an earlier release, and so has the steps of `space_version`.
    pub is_format_7_call: bool,
}

impl Planner {
    pub fn new(space: &Space) -> Self {
        let max_inline_length = MAX_INLINE_BYTES.min(space.settings.chunk_threshold_bytes as usize);
        let (routing, space_version) = (KeyRouting::new(space), space.version);
        Self { routing, max_inline_length, space_version, is_format_7_call: false }
    }

    /// Appends the steps of `call` to `steps`, or none if it is invalid. `Finish` has no steps.
    pub fn plan_call(
        &self,
        call: Call,
        steps: &mut VecDeque<Step>,
    ) -> Result<OutputShape, ArgumentError> {
        let (step, shape) = match call {
            Call::Put(tuples) => return self.plan_put(tuples, steps).map(|()| OutputShape::Done),
            Call::TakeEach(templates) => return self.plan_matches(&templates, Access::Take, steps),
            Call::PutAndTakeEach(tuples, templates) => {
                return self.plan_exchange(tuples, &templates, Access::Take, steps);
            }
            Call::PutAndReadEach(tuples, templates) => {
                return self.plan_exchange(tuples, &templates, Access::Read, steps);
            }
            Call::Exchanges(exchanges) => {
                let mut all_steps = VecDeque::new();
                for Exchange { tuples, templates, access } in exchanges {
                    let mut own_steps = VecDeque::new();
                    self.plan_exchange(tuples, &templates, access, &mut own_steps)?;
                    all_steps.append(&mut own_steps);
                }
                steps.append(&mut all_steps);
                return Ok(OutputShape::Tuples);
            }
            Call::IsSuspendRequested => unreachable!("the process replaces it by a `Record`"),
            Call::Finish => return Ok(OutputShape::Done),
            Call::Take { template, timeout } => {
                (self.plan_selection(&template, Access::Take, 1, timeout)?, OutputShape::Tuple)
            }
            Call::Read { template, timeout } => {
                (self.plan_selection(&template, Access::Read, 1, timeout)?, OutputShape::Tuple)
            }
            Call::TakeMany { template, max_count } => (
                self.plan_selection(&template, Access::Take, max_count, None)?,
                OutputShape::Tuples,
            ),
            Call::TryTakeMany { template, max_count } => (
                self.plan_selection(&template, Access::Take, max_count, Some(Duration::ZERO))?,
                OutputShape::Tuples,
            ),
            Call::MatchFrom { templates, access, .. } => {
                steps.extend(self.plan_match_from(&templates, access)?);
                return Ok(OutputShape::Tuples);
            }
            Call::Transfer(Transfer::LocateFrom { template, access, .. }) => {
                steps.extend(self.plan_match_from(&[template], access)?);
                return Ok(OutputShape::Located(None));
            }
            Call::ReadAll { template, max_count } => {
                let max_count = max_count.unwrap_or(u64::MAX);
                let (selector, candidates) = self.route(&template, Access::Read, max_count)?;
                (Step::ReadAll { selector, candidates }, OutputShape::Tuples)
            }
            Call::Record(value) => (plan_record(Tuple(vec![value]))?, OutputShape::Value),
            Call::Transfer(Transfer::Put(tuple)) => {
                (self.plan_streamed_put(*tuple)?, OutputShape::Done)
            }
            Call::Transfer(Transfer::Locate { template, access, timeout }) => {
                (self.plan_selection(&template, access, 1, timeout)?, OutputShape::Located(None))
            }
            Call::JoinGroup(..)
            | Call::ListMembers(_)
            | Call::StageSlices(_)
            | Call::CollectSlices(_)
            | Call::BeginAttempt
            | Call::AbortAttempt(_)
            | Call::Transfer(_) => {
                unreachable!("the executor plans it")
            }
            Call::Spawn { name, command, stream_count, shape } => {
                (plan_spawn(name, command, stream_count, shape)?, OutputShape::Done)
            }
        };
        steps.push_back(step);
        Ok(shape)
    }

    fn plan_put(
        &self,
        tuples: Vec<Tuple>,
        steps: &mut VecDeque<Step>,
    ) -> Result<(), ArgumentError> {
        tuples.iter().try_for_each(Tuple::validate)?;
        let is_batch = tuples.len() > 1;
        let version =
            if self.is_format_7_call { self.space_version } else { SpaceVersion::default() };
        let keeps_shards_whole = version >= SpaceVersion::Format4;
        let route_tuple = |tuple: Tuple| {
            let key = TupleKey::new(&tuple, self.space_version);
            (self.routing.route_tuple(&key), key, tuple)
        };
        let mut tuples: SmallVec<[_; 1]> = tuples.into_iter().map(route_tuple).collect();
        // The number of tuples of each shard whose first tuple has no step yet.
        let mut tuple_counts: BTreeMap<ShardId, usize> = BTreeMap::new();
        if keeps_shards_whole && tuples.len() > MAX_CALL_PART_COUNT {
            tuples.sort_by_key(|(shard, ..)| *shard);
            tuples.iter().for_each(|(shard, ..)| *tuple_counts.entry(*shard).or_default() += 1);
        }
        // The messages of a collective are taken one by one, and its size limits exceed those of a call.
        if version >= SpaceVersion::Format5
            && tuple_counts.values().any(|&count| count > MAX_CALL_PART_COUNT)
            && tuples.iter().any(|(.., tuple)| tuple.0[0] != Value::from(COLLECTIVE_TAG))
        {
            let mut long_puts: BTreeMap<ShardId, Routed<PlannedTuple>> = BTreeMap::new();
            for (shard, key, tuple) in std::mem::take(&mut tuples) {
                if tuple_counts[&shard] > MAX_CALL_PART_COUNT {
                    let planned = PlannedTuple { key, tuple, storage: Storage::Inline };
                    long_puts.entry(shard).or_default().push((shard, planned));
                } else {
                    tuples.push((shard, key, tuple));
                }
            }
            long_puts.values().try_for_each(|tuples| check_long_put(tuples))?;
            steps.extend(long_puts.into_values().map(Step::Put));
        }
        let mut parts = Routed::new();
        let mut inline_bytes: BTreeMap<ShardId, usize> = BTreeMap::new();
        for (shard, key, tuple) in tuples {
            let length = codec::measure_encoded_length(&tuple);
            let mut is_chunked = length > self.max_inline_length;
            if is_batch {
                let needed_count = tuple_counts.remove(&shard).unwrap_or(1);
                let shard_bytes = inline_bytes.get(&shard).unwrap_or(&0) + length;
                let exceeds_bytes = !is_chunked && shard_bytes > MAX_INLINE_BYTES;
                if (!parts.is_empty() && parts.len() + needed_count > MAX_CALL_PART_COUNT)
                    || (exceeds_bytes && !keeps_shards_whole)
                {
                    steps.push_back(Step::Put(std::mem::take(&mut parts)));
                    inline_bytes.clear();
                } else {
                    // Its chunk is stored first, so the shard still gets all its tuples in one entry.
                    is_chunked |= exceeds_bytes;
                }
                *inline_bytes.entry(shard).or_default() += if is_chunked { 0 } else { length };
            }
            let storage = if is_chunked { Storage::Chunked } else { Storage::Inline };
            parts.push((shard, PlannedTuple { key, tuple, storage }));
        }
        if !parts.is_empty() {
            steps.push_back(Step::Put(parts));
        }
        Ok(())
    }

    /// The step has the hash of a `put` of the same tuple from memory.
    fn plan_streamed_put(&self, streamed: StreamedTuple) -> Result<Step, ArgumentError> {
        let StreamedTuple { fields: tuple, contents_digest, length, digest } = streamed;
        tuple.validate()?;
        check_length("tuple", length as usize, MAX_STREAMED_TUPLE_BYTES)?;
        let fields = &tuple.0[..tuple.0.len() - 1];
        let key = TupleKey::with_streamed_bytes(fields, contents_digest, self.space_version);
        let (shard, storage) =
            (self.routing.route_tuple(&key), Storage::Streamed { length, digest });
        Ok(Step::Put(Routed::from([(shard, PlannedTuple { key, tuple, storage })])))
    }

    fn plan_selection(
        &self,
        template: &Template,
        access: Access,
        max_count: u64,
        timeout: Option<Duration>,
    ) -> Result<Step, ArgumentError> {
        let (selector, candidates) = self.route(template, access, max_count)?;
        Ok(match candidates.get_only_shard() {
            Some(shard) => Step::Keyed { selectors: Routed::from([(shard, selector)]), timeout },
            None => Step::Scatter { selector, candidates, timeout },
        })
    }

    fn plan_match_from(
        &self,
        templates: &[Template],
        access: Access,
    ) -> Result<Vec<Step>, ArgumentError> {
        let route_template = |(index, template): (u32, &Template)| {
            let (selector, candidates) = self.route(template, access, 1)?;
            let shard = candidates.get_only_shard().ok_or_else(|| {
                ArgumentError::Other(
                    "the template of a take or read from a member must bind its routing key, which \
                     by default is its first two fields"
                        .into(),
                )
            })?;
            Ok((shard, Selector { index, ..selector }))
        };
        let plan_step = |templates: &[Template]| {
            (0..)
                .zip(templates)
                .map(route_template)
                .collect::<Result<_, _>>()
                .map(Step::FromSenders)
        };
        templates.chunks(MAX_CALL_PART_COUNT).map(plan_step).collect()
    }

    /// The keyed templates go first, so that a scatter does not take a tuple that one of them names.
    fn plan_matches(
        &self,
        templates: &[Template],
        access: Access,
        steps: &mut VecDeque<Step>,
    ) -> Result<OutputShape, ArgumentError> {
        templates.iter().try_for_each(Template::validate)?;
        let mut selectors = Routed::new();
        let mut scatters = Vec::new();
        let mut indexes = Vec::new();
        for (index, template) in templates.iter().enumerate() {
            let (selector, candidates) = self.route(template, access, 1)?;
            let Some(shard) = candidates.get_only_shard() else {
                scatters.push((index, Step::Scatter { selector, candidates, timeout: None }));
                continue;
            };
            indexes.push(index);
            selectors.push((shard, Selector { index: selectors.len() as u32, ..selector }));
            if selectors.len() == MAX_CALL_PART_COUNT {
                let selectors = std::mem::take(&mut selectors);
                steps.push_back(Step::Keyed { selectors, timeout: None });
            }
        }
        if !selectors.is_empty() {
            steps.push_back(Step::Keyed { selectors, timeout: None });
        }
        for (index, scatter) in scatters {
            indexes.push(index);
            steps.push_back(scatter);
        }
        Ok(if indexes.is_sorted() {
            OutputShape::Tuples
        } else {
            OutputShape::ReorderedTuples(indexes)
        })
    }

    /// Plans both calls, and joins the last step of the put with the first of the takes if that one
    /// is keyed and they fit in one call.
    fn plan_exchange(
        &self,
        tuples: Vec<Tuple>,
        templates: &[Template],
        access: Access,
        steps: &mut VecDeque<Step>,
    ) -> Result<OutputShape, ArgumentError> {
        let mut take_steps = VecDeque::new();
        let shape = self.plan_matches(templates, access, &mut take_steps)?;
        self.plan_put(tuples, steps)?;
        match (steps.pop_back(), take_steps.pop_front()) {
            (Some(Step::Put(tuples)), Some(Step::Keyed { selectors, .. }))
                if tuples.len() + selectors.len() <= MAX_CALL_PART_COUNT =>
            {
                steps.push_back(Step::PutAndWait { tuples, selectors });
            }
            (last_put, first_take) => steps.extend(last_put.into_iter().chain(first_take)),
        }
        steps.append(&mut take_steps);
        Ok(shape)
    }

    fn route(
        &self,
        template: &Template,
        access: Access,
        max_count: u64,
    ) -> Result<(Selector, Candidates), ArgumentError> {
        template.validate()?;
        if max_count == 0 {
            return Err(ArgumentError::Other("max_count is 0; it must be at least 1".into()));
        }
        if self.space_version < SpaceVersion::Format4 && !self.is_format_7_call {
            check_vector_patterns(template)?;
        }
        let template = TemplateKey::new(template, self.space_version);
        let candidates = self.routing.route_template(&template);
        Ok((Selector { index: 0, template, access, max_count }, candidates))
    }
}

/// Refuses a template that would miss an equal array whose key has the other order.
fn check_vector_patterns(Template(patterns): &Template) -> Result<(), ArgumentError> {
    let is_vector = |pattern: &Pattern| matches!(pattern, Pattern::Equal(Value::Array(array)) if has_both_orders(array.shape()));
    patterns.iter().position(is_vector).map_or(Ok(()), |index| {
        Err(ArgumentError::Other(format!(
            "field {index} of the template is a vector or an empty array, which a space from before \
             release 0.3.0 cannot compare; use a wildcard, or copy the space with `tuplelog space \
             upgrade` or `tuplelog job branch`"
        )))
    })
}

/// Refuses the `tuples` of one shard unless they fit one entry. They get no chunks, because a full
/// cluster may never have capacity for all the chunks of a long batch.
fn check_long_put(tuples: &[(ShardId, PlannedTuple)]) -> Result<(), ArgumentError> {
    let measure_length = |(_, planned): &(ShardId, PlannedTuple)| {
        codec::measure_encoded_length(&planned.tuple).max(planned.key.as_bytes().len())
    };
    let (tuple_count, length) = (tuples.len(), tuples.iter().map(measure_length).sum::<usize>());
    if tuple_count <= MAX_LONG_PUT_TUPLE_COUNT && length <= MAX_INLINE_BYTES {
        return Ok(());
    }
    Err(ArgumentError::Other(format!(
        "the batch has {tuple_count} tuples of {length} bytes in total for one shard, which can put \
         atomically at most {MAX_CALL_PART_COUNT} tuples of any size, or {MAX_LONG_PUT_TUPLE_COUNT} \
         of {MAX_INLINE_BYTES} bytes in total; split the batch"
    )))
}

pub(crate) fn plan_record(tuple: Tuple) -> Result<Step, ArgumentError> {
    check_length("recorded value", codec::measure_encoded_length(&tuple), MAX_RECORD_BYTES as u64)?;
    tuple.validate()?;
    Ok(Step::Record(tuple.encode()))
}

fn plan_spawn(
    name: String,
    command: Vec<String>,
    stream_count: u32,
    shape: WorkerShape,
) -> Result<Step, ArgumentError> {
    shape.validate().map_err(ArgumentError::Other)?;
    validate_name(&name)?;
    if command.first().is_none_or(String::is_empty) {
        return Err(ArgumentError::Other("command is empty; it must start with a program".into()));
    }
    if let Some(index) = command.iter().position(|argument| argument.contains('\0')) {
        let message = format!("argument {index} of command contains a NUL character; remove it");
        return Err(ArgumentError::Other(message));
    }
    let length = command.iter().map(|argument| argument.len() + 1).sum();
    check_length("command", length, MAX_COMMAND_BYTES as u64)?;
    if stream_count > MAX_STREAM_COUNT {
        return Err(ArgumentError::Other(format!(
            "stream_count is {stream_count}; the limit is {MAX_STREAM_COUNT}"
        )));
    }
    Ok(Step::Spawn { name, command, stream_count, shape })
}

pub(crate) fn check_length(
    subject: &'static str,
    length: usize,
    limit: u64,
) -> Result<(), ArgumentError> {
    let length = length as u64;
    if length > limit {
        return Err(ArgumentError::TooLarge { subject, length, limit });
    }
    Ok(())
}
