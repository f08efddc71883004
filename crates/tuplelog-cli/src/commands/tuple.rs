//! `tuplelog tuple`. Each put, take or read is a short logical process of its own, or a call of `tuplelog exec`.

use std::io;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use rustix::io::Errno;
use serde_json::json;
use tuplelog::{AsyncProcess, OpenOptions, Selection};
use tuplelog_admin::{Admin, AdminError};
use tuplelog_protocol::call::Access;
use tuplelog_protocol::ids::{ShardId, TupleId};
use tuplelog_protocol::job::{environment, format_shell_process_name};
use tuplelog_protocol::key::TemplateKey;
use tuplelog_protocol::timing::{COMMANDS, POLLING};
use tuplelog_protocol::tuple::{Pattern, Template, Tuple};
use tuplelog_protocol::value::Value;
use tuplelog_transport::config_value::parse_duration;

use crate::GlobalOptions;
use crate::exec::{Call, is_in_exec, send_call};
use crate::export::export_tuples;
use crate::fields::{
    convert_to_json, format_contents, parse_pattern, parse_selection, parse_value,
};
use crate::payloads::{ensure_space_exists, list_tuple_page, load_tuples};
use crate::report::print_notice;
use crate::signals::{StopSignals, get_exit_code};
use crate::tuple_calls::{MatchCall, PutCall};

/// Stands for no limit. A signal ends a wait by expiring its timeout, so the call must have one.
const MAX_TIMEOUT: Duration = Duration::from_secs(u32::MAX as u64);
const NO_MATCH_EXIT_CODE: u8 = 3;

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Put a tuple
    Put {
        #[command(flatten)]
        space: SpaceName,
        /// 7, 0.5, true, text, str:TEXT, float:nan, hex:00ff or file:PATH
        #[arg(required = true, value_name = "FIELD", allow_negative_numbers = true, value_parser = parse_value)]
        fields: Vec<Value>,
        /// Stream this file, of any length, as one more field of bytes
        #[arg(long, value_name = "PATH")]
        file: Option<PathBuf>,
    },
    /// Remove a matching tuple and print it; the exit status is 3 if the timeout passes
    Take(MatchArguments),
    /// Print a matching tuple; the exit status is 3 if the timeout passes
    Read {
        #[command(flatten)]
        arguments: MatchArguments,
        /// Download only this slice of each field that `array` matches, such as 3,10:20,::2
        #[arg(long, value_name = "INDEX", value_delimiter = ',', allow_hyphen_values = true, conflicts_with_all = ["file", "from"], value_parser = parse_selection)]
        slice: Vec<Selection>,
    },
    /// List the live tuples, without logging or pinning them
    List {
        #[command(flatten)]
        space: SpaceName,
        /// List only the matches of this template
        #[arg(value_name = "FIELD", allow_negative_numbers = true, value_parser = parse_pattern)]
        fields: Vec<Pattern>,
        /// The most tuples to list
        #[arg(long, value_name = "COUNT", default_value_t = 1000)]
        limit: usize,
    },
    /// Write the live tuples to a NumPy .npz file, in which "7/2" is field 2 of tuple 7
    Export {
        #[command(flatten)]
        space: SpaceName,
        /// The file to create
        file: PathBuf,
        /// Export only the matches of this template
        #[arg(value_name = "FIELD", allow_negative_numbers = true, value_parser = parse_pattern)]
        fields: Vec<Pattern>,
    },
}

#[derive(Debug, clap::Args)]
pub struct SpaceName {
    /// The name of the space
    #[arg(long, env = environment::SPACE)]
    space: String,
}

#[derive(Debug, clap::Args)]
pub struct MatchArguments {
    #[command(flatten)]
    space: SpaceName,
    /// A value as in `put`, or a wildcard: any, int, float, bool, str, bytes or array
    #[arg(required = true, value_name = "FIELD", allow_negative_numbers = true, value_parser = parse_pattern)]
    fields: Vec<Pattern>,
    /// How long to wait for a match; 0 does not wait [default: no limit]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    timeout: Option<Duration>,
    /// Match one more field of bytes, and stream it to this file, which is replaced atomically
    #[arg(long, value_name = "PATH")]
    file: Option<PathBuf>,
    /// Inside `exec`, exit with 3 once this member of an elastic group has ended and there is no match
    #[arg(long, value_name = "MEMBER", conflicts_with = "timeout")]
    from: Option<String>,
    /// Print only the field with this index, counted from 0; a string has no quotes
    #[arg(long = "field", value_name = "INDEX")]
    field_index: Option<usize>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments {
        Arguments::Put { space, fields, file } => {
            put_tuple(global, space, Tuple(fields), file).await?
        }
        Arguments::Take(arguments) => {
            return match_tuple(global, arguments, Access::Take, Vec::new()).await;
        }
        Arguments::Read { arguments, slice } => {
            return match_tuple(global, arguments, Access::Read, slice).await;
        }
        Arguments::List { space, fields, limit } => {
            list_tuples(global, &space.space, fields, limit).await?
        }
        Arguments::Export { space, file, fields } => {
            let admin = Admin::connect(&global.get_cluster_path()?)?;
            let count = export_tuples(&admin, &space.space, build_filter(fields)?, &file).await?;
            global.print_record(&json!({ "file": file, "tuple_count": count }))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

impl SpaceName {
    /// Waits for a producer to create the space, which `open_process` would do even for a misspelt
    /// name.
    async fn wait_until_created(
        &self,
        global: &GlobalOptions,
        timeout: Duration,
    ) -> anyhow::Result<()> {
        let admin = Admin::connect(&global.get_cluster_path()?)?;
        let (start_time, mut has_reported) = (Instant::now(), false);
        loop {
            match admin.find_space(&self.space).await {
                Err(AdminError::NoSpace(name)) if start_time.elapsed() < timeout => {
                    if !std::mem::replace(&mut has_reported, true) {
                        print_notice!(
                            "tuplelog: there is no space {name:?}; waiting until it is created"
                        );
                    }
                    tokio::time::sleep(POLLING.query_interval).await;
                }
                result => return Ok(result.map(drop)?),
            }
        }
    }

    async fn open_process(&self, global: &GlobalOptions) -> anyhow::Result<AsyncProcess> {
        let options = OpenOptions::new()
            .sync_output(false)
            .cluster(global.get_cluster_path()?)
            .space(&self.space);
        let name = format_shell_process_name(fastrand::u64(..));
        Ok(options
            .name(name)
            .external(true)
            .deadline(COMMANDS.unavailable_timeout)
            .open_async()
            .await?)
    }
}

async fn put_tuple(
    global: &GlobalOptions,
    space: SpaceName,
    tuple: Tuple,
    file: Option<PathBuf>,
) -> anyhow::Result<()> {
    tuple.validate()?;
    let call = PutCall { tuple: tuple.clone(), file: file.map(Into::into) };
    let print_tuple = || Ok(global.print_report(&convert_to_json(&tuple), &tuple.to_string())?);
    if is_in_exec() && !global.external {
        return send_call(global, Some(space.space), Call::Put(call), |_| print_tuple()).await;
    }
    global.check_unlogged_change("tuple put")?;
    let mut process = space.open_process(global).await?;
    let result = call.run(&mut process).await;
    finish_after_refusal(&mut process, result).await?;
    process.finish().await.context("the tuple was put, but its process was not finished")?;
    print_tuple()
}

fn print_match(
    global: &GlobalOptions,
    tuple: Option<&Tuple>,
    field_index: Option<usize>,
) -> io::Result<ExitCode> {
    match (tuple, field_index) {
        (Some(tuple), Some(index)) => global.print_field(&tuple.0[index])?,
        (Some(tuple), None) => {
            global.print_report(&convert_to_json(tuple), &format_contents(tuple))?
        }
        // A script would take any text for the field.
        (None, Some(_)) if !global.json => {}
        (None, _) => global.print_report(&json!(null), "no match")?,
    }
    Ok(tuple.map_or(NO_MATCH_EXIT_CODE.into(), |_| ExitCode::SUCCESS))
}

async fn match_tuple(
    global: &GlobalOptions,
    arguments: MatchArguments,
    access: Access,
    slice: Vec<Selection>,
) -> anyhow::Result<ExitCode> {
    let MatchArguments { space, fields, timeout, file, from: sender, field_index } = arguments;
    if let Some(index) = field_index {
        let count = fields.len();
        ensure!(index < count, "--field is {index}, but the template has only {count} fields");
    }
    let (template, file) = (Template(fields), file.map(Into::into));
    template.validate()?;
    let call = MatchCall { template, access, timeout, file, slice, sender };
    if is_in_exec() && !global.external {
        let print_result =
            |tuple: Option<Tuple>| Ok(print_match(global, tuple.as_ref(), field_index)?);
        return send_call(global, Some(space.space), Call::Match(call), print_result).await;
    }
    ensure!(call.sender.is_none(), "--from works only in the command of `tuplelog exec`");
    if access == Access::Take {
        global.check_unlogged_change("tuple take")?;
    }
    let mut signals = StopSignals::install()?;
    let (start_time, timeout) = (Instant::now(), timeout.unwrap_or(MAX_TIMEOUT));
    tokio::select! {
        result = space.wait_until_created(global, timeout) => result?,
        signal = signals.receive_signal() => return Ok(get_exit_code(signal)),
    }
    let mut process = space.open_process(global).await?;
    let remaining = timeout.saturating_sub(start_time.elapsed()).min(MAX_TIMEOUT);
    let mut stop_signal = None;
    let stop = async { stop_signal = Some(signals.receive_signal().await) };
    let name = process.name().to_owned();
    // Until its `finish`, the log of the process has the result.
    let advice = format!(
        "`tuplelog process history {name}` prints the result, and `tuplelog process finish {name}` \
         then frees it"
    );
    let call = MatchCall { timeout: Some(remaining), ..call };
    let call = async |process: &mut AsyncProcess| call.run(process).await;
    let tuple = match process.run_until(call, stop).await {
        Err(cause) if cause.is_fatal() => bail!("{cause}; the call may have matched: {advice}"),
        result => finish_after_refusal(&mut process, result).await?,
    };
    let exit_code = match (tuple, stop_signal) {
        (Some(tuple), _) => {
            print_match(global, Some(&tuple), field_index)
                .and_then(|_| sync_output())
                // This is no `io::Error`, so that a broken pipe is reported too.
                .map_err(|cause| anyhow!("cannot print the tuple: {cause}; {advice}"))?;
            ExitCode::SUCCESS
        }
        (None, Some(signal)) => get_exit_code(signal),
        (None, None) => print_match(global, None, field_index)?,
    };
    // The result has been delivered, so a failure status would make a script discard it.
    if let Err(cause) = process.finish().await {
        print_notice!(
            "tuplelog: {cause}; `tuplelog process finish {name}` frees the log of this call"
        );
    }
    Ok(exit_code)
}

/// A refused argument has removed nothing from the space, so its process is not left behind.
async fn finish_after_refusal<T>(
    process: &mut AsyncProcess,
    result: tuplelog::Result<T>,
) -> tuplelog::Result<T> {
    if result.as_ref().is_err_and(|cause| !cause.is_fatal()) {
        process.finish().await?;
    }
    result
}

/// A file system may report a failed write only now, and the `finish` frees the only other copy.
fn sync_output() -> io::Result<()> {
    match rustix::fs::fdatasync(io::stdout()) {
        // It is a pipe, a socket or a terminal.
        Err(Errno::INVAL | Errno::ROFS) => Ok(()),
        result => Ok(result?),
    }
}

/// Returns `None`, which matches every tuple, if `fields` is empty.
fn build_filter(fields: Vec<Pattern>) -> anyhow::Result<Option<TemplateKey>> {
    let template = Some(Template(fields)).filter(|template| !template.0.is_empty());
    template.as_ref().map(Template::validate).transpose()?;
    Ok(template.as_ref().map(TemplateKey::from))
}

async fn list_tuples(
    global: &GlobalOptions,
    space: &str,
    fields: Vec<Pattern>,
    limit: usize,
) -> anyhow::Result<()> {
    let template = build_filter(fields)?;
    let admin = Admin::connect(&global.get_cluster_path()?)?;
    let space = admin.find_space(space).await?;
    let mut rows = Vec::new();
    'shards: for shard in (0..space.tuple_shard_count).map(ShardId::tuple) {
        let mut next_page = Some(TupleId(0));
        while let Some(start) = next_page {
            let (tuples, next) =
                list_tuple_page(&admin, shard, space.id, template.clone(), start).await?;
            let listed = &tuples[..tuples.len().min(limit - rows.len())];
            let values =
                load_tuples(&admin, shard, listed.iter().map(|(_, matched)| matched)).await?;
            rows.extend(listed.iter().zip(values).map(|((key, matched), tuple)| {
                let text = tuple.as_ref().map_or_else(|| key.to_string(), Tuple::to_string);
                let mut row = json!({ "shard": shard.to_string(), "size_bytes": matched.body.get_length(), "tuple": text });
                if global.json {
                    row["fields"] = json!(tuple.as_ref().map(convert_to_json));
                }
                row
            }));
            if listed.len() < tuples.len() {
                print_notice!(
                    "tuplelog: there are more than {limit} tuples; raise --limit to see them"
                );
                break 'shards;
            }
            next_page = next;
        }
    }
    ensure_space_exists(&admin, &space).await?;
    Ok(global.print_rows(&rows)?)
}
