//! The tuples of collectives: `(TAG, routing key, recipient, sender, signature, kind, value)`, and
//! padding. The last field may be an [attachment](get_attachment), which release 0.8.0 ignores.
//!
//! A template binds only the first four fields. A member thus receives the message of a different
//! collective or version, and can report it.

use tuplelog_protocol::call::Access;
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_protocol::ids::{Digest, GroupId};
use tuplelog_session::{
    COLLECTIVE_TAG as TAG, Call, MESSAGE_FIELD_COUNT, Transfer, get_attachment,
};

use super::{
    BoundGroup, MAX_LEADER_COUNT, MEMBERS_PER_LEADER, NO_VALUE, Outcome, ResultLayout, Version,
};
use crate::{
    ANY, ArgumentError, Bytes, FieldType, Pattern, Template, Tuple, Value, template, tuple,
};

/// A template matches only tuples of its own length, so this uncommon one keeps
/// [`check_take_templates`] from refusing ordinary templates.
pub(super) const FIELD_COUNT: usize = MESSAGE_FIELD_COUNT;
const HEADER_TYPES: [FieldType; 6] = {
    use FieldType::{Int, Str};
    [Str, Str, Int, Int, Str, Int]
};
pub(super) const PADDING: Value = Value::Bool(false);

/// Separates the signature of a message from the layout that its sender needs of the result.
const LAYOUT_SEPARATOR: &str = " into ";

const VALUE_KIND: i64 = 0;
const DEFERRED_KIND: i64 = 1;
const FAILURE_KIND: i64 = 2;
const ABORT_KIND: i64 = 3;

/// The collectives that all have the message pattern of `Collective::combine_values` in version 2.
const COMBINING_CALLS: [&str; 6] =
    ["barrier(", "allreduce(", "allgather(", "reduce(", "minloc(", "maxloc("];

/// Why a collective has no result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Failure {
    /// Every member fails, and takes all its messages, so the group can repeat the collective.
    Aborted(String),
    /// A member may have completed its call, or a message is malformed.
    Misaligned(String),
}

#[derive(Clone)]
pub(super) enum Body {
    Value(Value),
    /// The value is large, and is in another message.
    Deferred,
    Failure(Failure),
}

impl From<Outcome> for Body {
    fn from(outcome: Outcome) -> Self {
        outcome.map_or_else(Self::Failure, Self::Value)
    }
}

impl Body {
    pub fn into_outcome(self) -> Outcome {
        match self {
            Self::Value(value) => Ok(value),
            Self::Deferred => Err(Failure::Misaligned("a message is out of order".into())),
            Self::Failure(failure) => Err(failure),
        }
    }
}

/// Returns the value that [stands for](Envelope::has_attached_strings) `text` and `attachment`.
pub(super) fn attach_to_string(text: &str, attachment: Bytes) -> Value {
    Value::Bytes(codec::encode(&(text, Payload(attachment))))
}

/// Returns the failure among `bodies`. A misalignment takes precedence, because it forbids a retry.
pub(super) fn find_failure<'a>(bodies: impl IntoIterator<Item = &'a Body>) -> Option<Failure> {
    let failures = bodies.into_iter().filter_map(|body| match body {
        Body::Failure(failure) => Some(failure),
        _ => None,
    });
    failures.min_by_key(|failure| matches!(failure, Failure::Aborted(_))).cloned()
}

/// What all messages of one member in one collective have in common.
pub(super) struct Envelope {
    pub group: BoundGroup,
    pub version: Version,
    /// `None` before version 3.
    pub group_id: Option<GroupId>,
    /// Describes everything on which the members must agree.
    signature: String,
    /// What this member, or one that it has heard from, needs of the result.
    pub result_layout: Option<String>,
    /// Fills the first field after the value.
    operand_digest: Value,
    /// Whether bytes stand for a string and its attachment, as they do in the first round of a reduction.
    pub has_attached_strings: bool,
}

impl Envelope {
    pub fn new(group: BoundGroup, version: Version, call: &str) -> Self {
        let number = match version {
            Version::V1 => 1,
            Version::V2(_) => 2,
            Version::V3 => 3,
            Version::V4 => 4,
            Version::V5 => 5,
        };
        let signature = format!("{call} of {} ranks, version {number}", group.size());
        Self {
            group,
            version,
            group_id: None,
            signature,
            result_layout: None,
            operand_digest: PADDING,
            has_attached_strings: false,
        }
    }

    /// Shows in each message what an accepted divergence must not change in an `operand` that travels
    /// as bytes, whose contents it may change (R25).
    pub fn describe_operand(&mut self, operand: &Value) {
        let structure = match operand {
            Value::Int(_) | Value::Bool(_) | Value::Str(_) => codec::encode(operand),
            _ => ResultLayout::from(operand).to_string().into(),
        };
        if self.version >= Version::V3 {
            let digest = u128::from_le_bytes(Digest::compute(&structure).0);
            self.operand_digest = Value::Int(digest as i64);
        }
    }

    pub fn create_message(&self, recipient: u32, body: Body) -> Tuple {
        let mut attachment = PADDING;
        let (kind, value) = match body {
            Body::Value(Value::Bytes(bytes)) if self.has_attached_strings => {
                let (text, attached): (String, Payload) =
                    codec::decode(&bytes).expect("no operand of a reduction is bytes");
                attachment = Value::Bytes(attached.0);
                (VALUE_KIND, text.into())
            }
            Body::Value(value) => (VALUE_KIND, value),
            Body::Deferred => (DEFERRED_KIND, NO_VALUE),
            Body::Failure(Failure::Aborted(cause)) if self.version != Version::V1 => {
                (ABORT_KIND, cause.into())
            }
            Body::Failure(Failure::Aborted(cause) | Failure::Misaligned(cause)) => {
                (FAILURE_KIND, cause.into())
            }
        };
        let (key, sender) = (self.format_routing_key(recipient), self.group.rank());
        let signature = match &self.result_layout {
            Some(layout) => [&*self.signature, layout].join(LAYOUT_SEPARATOR),
            None => self.signature.clone(),
        };
        let mut message = tuple![TAG, key, recipient, sender, signature, kind, value];
        message.0.push(self.operand_digest.clone());
        message.0.resize(FIELD_COUNT - 1, PADDING);
        message.0.push(attachment);
        message
    }

    pub fn create_template(&self, recipient: u32, sender: u32) -> Template {
        let mut template = template![TAG, self.format_routing_key(recipient), recipient, sender];
        template.0.resize(FIELD_COUNT, ANY);
        template
    }

    /// Returns the body of `message`, or a failure if `sender` is in a different collective.
    pub fn open_message(&mut self, sender: u32, message: Tuple) -> Body {
        if let Value::Str(signature) = &message.0[4]
            && let Err(cause) = self.merge_signature(sender, signature)
        {
            let is_aligned = self.version >= Version::V3
                || (message.0[5] != Value::Int(FAILURE_KIND) && self.has_same_pattern(signature));
            let failure = if is_aligned { Failure::Aborted } else { Failure::Misaligned };
            return Body::Failure(failure(cause));
        }
        let failure = match &message.0[4..] {
            [_, Value::Int(VALUE_KIND), Value::Str(text), ..]
                if self.has_attached_strings
                    && let Some(attachment) = get_attachment(&message) =>
            {
                return Body::Value(attach_to_string(text, attachment.clone()));
            }
            [_, Value::Int(VALUE_KIND), value, ..] => return Body::Value(value.clone()),
            [_, Value::Int(DEFERRED_KIND), ..] => return Body::Deferred,
            [_, Value::Int(ABORT_KIND), Value::Str(cause), ..] => Failure::Aborted(cause.clone()),
            [_, Value::Int(FAILURE_KIND), Value::Str(cause), ..] => {
                Failure::Misaligned(cause.clone())
            }
            _ => {
                Failure::Misaligned(format!("{message} is malformed; the tag {TAG:?} is reserved"))
            }
        };
        Body::Failure(failure)
    }

    /// Compares the signature of a message with that of this member, and adopts its layout.
    fn merge_signature(&mut self, sender: u32, text: &str) -> Result<(), String> {
        let (signature, layout) = text.split_once(LAYOUT_SEPARATOR).unzip();
        let signature = signature.unwrap_or(text);
        if signature != self.signature {
            return Err(format!(
                "rank {sender} called {signature}, but rank {} called {}; every member must call \
                 the same collectives in the same order",
                self.group.rank(),
                self.signature,
            ));
        }
        match layout.map(|layout| (layout, self.result_layout.get_or_insert_with(|| layout.into())))
        {
            Some((layout, known)) if layout != known => Err(format!(
                "the members store the result of {signature} in {known} and in {layout}; \
                 give them one type and shape"
            )),
            _ => Ok(()),
        }
    }

    /// Returns whether, before version 3, a collective with `signature` has the first round of this one.
    /// In a small group, where all members send to each other, `alltoall` has that of a combining call.
    fn has_same_pattern(&self, signature: &str) -> bool {
        let [own, other] = [&*self.signature, signature].map(|signature| {
            let is_combining = COMBINING_CALLS.iter().any(|call| signature.starts_with(call))
                || (signature.starts_with("alltoall(") && self.group.size() <= MAX_LEADER_COUNT);
            signature
                .rsplit_once(')')
                .filter(|_| is_combining)
                .map(|(_, size_and_version)| size_and_version)
        });
        own.is_some() && own == other
    }

    /// A small group uses one shard, so that a call is one request. A large one uses many.
    fn format_routing_key(&self, recipient: u32) -> String {
        let (name, block) = (self.group.name(), recipient / MEMBERS_PER_LEADER);
        // The last component is a number only in the scope of the space, so no name can imitate another.
        match (self.group_id, self.version) {
            (Some(id), _) => format!("{name}/{block}/group-{id}"),
            (None, Version::V2(Some(job))) => format!("{name}/{block}/job-{}", job.0),
            (None, _) => format!("{name}/{block}"),
        }
    }
}

/// Refuses a take that could remove a message without naming its tag.
pub(crate) fn check_take_templates(call: &Call) -> Result<(), ArgumentError> {
    let templates = match call {
        Call::Take { template, .. }
        | Call::TakeMany { template, .. }
        | Call::Transfer(
            Transfer::Locate { template, access: Access::Take, .. }
            | Transfer::LocateFrom { template, access: Access::Take, .. },
        ) => std::slice::from_ref(template),
        Call::TakeEach(templates)
        | Call::PutAndTakeEach(_, templates)
        | Call::MatchFrom { templates, access: Access::Take, .. } => templates,
        _ => return Ok(()),
    };
    if templates.iter().any(may_match_by_wildcard) {
        return Err(ArgumentError::Other(format!(
            "this template of {FIELD_COUNT} fields could take the tuples of collectives; give its \
             first field a value"
        )));
    }
    Ok(())
}

fn may_match_by_wildcard(Template(patterns): &Template) -> bool {
    let accepts_type = |pattern: &Pattern, field_type: FieldType| match pattern {
        Pattern::Any => true,
        Pattern::Type(accepted_type) => *accepted_type == field_type,
        Pattern::Equal(value) => value.field_type() == field_type,
    };
    patterns.len() == FIELD_COUNT
        && !matches!(patterns[0], Pattern::Equal(_))
        && patterns.iter().zip(HEADER_TYPES).all(|(pattern, header)| accepts_type(pattern, header))
        && (patterns[HEADER_TYPES.len() + 1..FIELD_COUNT - 1].iter())
            .all(|pattern| accepts_type(pattern, PADDING.field_type()))
        && [PADDING.field_type(), FieldType::Bytes]
            .into_iter()
            .any(|last_type| accepts_type(&patterns[FIELD_COUNT - 1], last_type))
}
