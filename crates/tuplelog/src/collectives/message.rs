//! The tuples of collectives: `(TAG, routing key, recipient, sender, signature, kind, value)`, and
//! padding.
//!
//! A template binds only the first four fields. A member thus receives the message of a different
//! collective or version, and can report it.

use tuplelog_session::Call;

use super::{Group, MEMBERS_PER_LEADER, NO_VALUE, Outcome};
use crate::{ANY, ArgumentError, FieldType, Pattern, Template, Tuple, Value, template, tuple};

const TAG: &str = "tuplelog.collective";
/// Templates match only tuples of their own length, and programs hardly use this one.
const FIELD_COUNT: usize = 19;
const HEADER_TYPES: [FieldType; 6] = {
    use FieldType::{Int, Str};
    [Str, Str, Int, Int, Str, Int]
};
const PADDING: Value = Value::Bool(false);

const VALUE_KIND: i64 = 0;
const SHARED_KIND: i64 = 1;
const FAILURE_KIND: i64 = 2;

#[derive(Clone)]
pub(super) enum Body {
    Value(Value),
    /// The value is in the message from the sender to itself.
    Shared,
    Failure(String),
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
            Self::Shared => Err("a message is out of order; give each member its own rank".into()),
            Self::Failure(cause) => Err(cause),
        }
    }
}

/// What all messages of one member in one collective have in common.
pub(super) struct Envelope {
    pub group: Group,
    /// Describes everything on which the members must agree.
    pub signature: String,
}

impl Envelope {
    pub fn create_message(&self, recipient: u32, body: Body) -> Tuple {
        let (kind, value) = match body {
            Body::Value(value) => (VALUE_KIND, value),
            Body::Shared => (SHARED_KIND, NO_VALUE),
            Body::Failure(cause) => (FAILURE_KIND, cause.into()),
        };
        let (key, sender) = (self.format_routing_key(recipient), self.group.rank());
        let mut message = tuple![TAG, key, recipient, sender, &*self.signature, kind, value];
        message.0.resize(FIELD_COUNT, PADDING);
        message
    }

    pub fn create_template(&self, recipient: u32, sender: u32) -> Template {
        let mut template = template![TAG, self.format_routing_key(recipient), recipient, sender];
        template.0.resize(FIELD_COUNT, ANY);
        template
    }

    /// Returns the body of `message`, or a failure if `sender` is in a different collective.
    pub fn open_message(&self, sender: u32, message: Tuple) -> Body {
        match &message.0[4..] {
            [Value::Str(signature), ..] if *signature != self.signature => Body::Failure(format!(
                "rank {sender} called {signature}, but rank {} called {}; every member must call \
                 the same collectives in the same order",
                self.group.rank(),
                self.signature,
            )),
            [_, Value::Int(VALUE_KIND), value, ..] => Body::Value(value.clone()),
            [_, Value::Int(SHARED_KIND), ..] => Body::Shared,
            [_, Value::Int(FAILURE_KIND), Value::Str(cause), ..] => Body::Failure(cause.clone()),
            _ => Body::Failure(format!("{message} is malformed; the tag {TAG:?} is reserved")),
        }
    }

    /// A small group uses one shard, so that a call is one request. A large one uses many.
    fn format_routing_key(&self, recipient: u32) -> String {
        format!("{}/{}", self.group.name(), recipient / MEMBERS_PER_LEADER)
    }
}

/// Refuses a take that could remove a message without naming its tag.
pub(crate) fn check_take_templates(call: &Call) -> Result<(), ArgumentError> {
    let templates = match call {
        Call::Take { template, .. } | Call::TakeMany { template, .. } => {
            std::slice::from_ref(template)
        }
        Call::TakeEach(templates) | Call::PutAndTakeEach(_, templates) => templates,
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
        && (patterns[HEADER_TYPES.len() + 1..].iter())
            .all(|pattern| accepts_type(pattern, PADDING.field_type()))
}
