//! Prometheus metrics. They are read from the periodic reports of the engines, so requests never
//! touch them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt::{self, Display};
use std::net::SocketAddr;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use tokio::net::{TcpListener, TcpStream};
use tuplelog_protocol::cluster::{ReplicaStatus, ServerDescriptor};
use tuplelog_protocol::inspect::ShardStatistics;
use tuplelog_protocol::timing::{NETWORK, POLLING};

use super::error::ServerError;
use crate::engine::{EngineId, EngineReport};

const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Scrapers are not authenticated, so their connections are limited in number and duration.
const MAX_SCRAPE_COUNT: usize = 16;

/// The name of a gauge, its help text, and the function that reads its value from a `T`.
type GaugeDefinition<T> = (&'static str, &'static str, fn(&T) -> u64);

const LOG_GAUGES: &[GaugeDefinition<EngineReport>] = &[
    ("disk_used_bytes", "The size of the log.", |log| log.disk_used_bytes),
    ("disk_available_bytes", "How much the log may grow.", |log| log.disk_available_bytes),
    ("copied_bytes", "Copied from peers since the server started.", |log| log.copied_bytes),
    ("pressure", "0 is normal, 1 high, 2 full and 3 exhausted.", |log| {
        log.pressure.get_reported_level().0
    }),
];

const REPLICA_GAUGES: &[GaugeDefinition<ReplicaStatus>] = &[
    ("leader", "1 if the replica leads.", |replica| replica.leadership.is_some().into()),
    ("term", "The Raft term.", |replica| replica.route.term.0),
    ("applied_index", "The last applied Raft entry.", |replica| replica.applied_index.0),
    ("payload_bytes", "The size of the stored payloads.", |replica| replica.payload_bytes),
    ("current_voters", "The voters that are up to date; 0 on a follower.", |replica| {
        replica.leadership.as_ref().map_or(0, |status| status.current_voters.len() as u64)
    }),
];

const SHARD_GAUGES: &[GaugeDefinition<ShardStatistics>] = &[
    ("tuples", "Tuples that can be matched.", |shard| shard.tuple_count),
    ("live_bytes", "The size of the tuples that can be matched.", |shard| shard.live_bytes),
    ("retained_bytes", "The size of the removed, pinned tuples.", |shard| shard.retained_bytes),
    ("determinants", "Determinants that are not trimmed.", |shard| shard.determinant_count),
    ("sessions", "Session rows.", |shard| shard.session_count),
    ("waiters", "Blocked keyed takes and reads.", |shard| shard.waiter_count),
    ("chunks", "Stored chunks.", |shard| shard.chunk_count),
    ("checkpoint_bytes", "The size of the stored checkpoints.", |shard| shard.checkpoint_bytes),
];

/// The metrics of one store.
#[derive(Debug, Default)]
pub(super) struct Metrics {
    pub connection_count: Gauge,
    pub datagram_call_count: Counter,
    operation_count: Counter,
    attempt_count: Counter,
    reports: Mutex<BTreeMap<EngineId, EngineReport>>,
}

impl Metrics {
    /// The counters grow only by what a shard did between two reports that both list it as led here.
    /// So they never decrease, and their sum over the servers counts no operation twice.
    pub fn record_report(&self, report: &EngineReport) {
        let Some(previous) = self.reports.lock().insert(report.engine, report.clone()) else {
            return;
        };
        for (shard, new) in &report.statistics {
            if let Some(old) = previous.statistics.get(shard) {
                self.operation_count
                    .inc_by(new.operation_count.saturating_sub(old.operation_count));
                self.attempt_count.inc_by(new.attempt_count.saturating_sub(old.attempt_count));
            }
        }
    }

    fn create_registry(self: Arc<Self>, server: ServerDescriptor) -> Registry {
        let mut registry = Registry::with_prefix("tuplelog");
        let identity = Info::new([
            ("name", server.name),
            ("rack", server.rack),
            ("store", server.store.to_string()),
            ("version", env!("CARGO_PKG_VERSION").to_owned()),
        ]);
        registry.register("server", "The identity of the server", identity);
        let Self { connection_count, operation_count, attempt_count, .. } = &*self;
        registry.register("connections", "Open request connections", connection_count.clone());
        registry.register("operations", "Puts, takes and reads led here", operation_count.clone());
        registry.register("scatter_attempts", "Scatter attempts led here", attempt_count.clone());
        let datagram_call_count = self.datagram_call_count.clone();
        registry.register("datagram_calls", "Calls received by UDP", datagram_call_count);
        registry.register_collector(Box::new(self));
        registry
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        // The copy keeps the coordinator from waiting for a scrape.
        let reports = self.reports.lock().clone();
        let logs = reports.iter();
        let replicas = (reports.values().flat_map(|report| &report.replicas))
            .map(|replica| (replica.route.shard, replica));
        let shards = reports.values().flat_map(|report| &report.statistics);
        encode_gauges(&mut encoder, LOG_GAUGES, "log", logs)?;
        encode_gauges(&mut encoder, REPLICA_GAUGES, "shard", replicas)?;
        encode_gauges(&mut encoder, SHARD_GAUGES, "shard", shards)
    }
}

/// Writes each of `gauges` with one sample for each of `sources`, whose id is the value of `label`.
fn encode_gauges<'a, T: 'a>(
    encoder: &mut DescriptorEncoder,
    gauges: &[GaugeDefinition<T>],
    label: &str,
    sources: impl Iterator<Item = (impl Display, &'a T)>,
) -> fmt::Result {
    let sources: Vec<_> = sources.map(|(id, source)| ([(label, id.to_string())], source)).collect();
    for (name, help, get_value) in gauges {
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for (labels, source) in &sources {
            family.encode_family(labels)?.encode_gauge(&get_value(source))?;
        }
    }
    Ok(())
}

/// Returns the nonblocking listener for [`serve_metrics`].
pub(super) fn bind_metrics_listener(
    address: SocketAddr,
) -> Result<std::net::TcpListener, ServerError> {
    std::net::TcpListener::bind(address)
        .and_then(|listener| listener.set_nonblocking(true).map(|()| listener))
        .map_err(ServerError::from_io(format!("serve metrics on {address}")))
}

/// Answers HTTP requests for `/metrics` at `listener`.
pub(super) async fn serve_metrics(
    listener: std::net::TcpListener,
    server: ServerDescriptor,
    metrics: Arc<Metrics>,
) -> Result<(), ServerError> {
    let describe_error = || ServerError::from_io("serve metrics");
    let listener = TcpListener::from_std(listener).map_err(describe_error())?;
    let address = listener.local_addr().map_err(describe_error())?;
    tracing::info!("metrics are at http://{address}/metrics");
    let registry = &metrics.create_registry(server);
    let sockets = stream::repeat(()).then(|()| accept_connection(&listener));
    sockets.for_each_concurrent(MAX_SCRAPE_COUNT, |socket| serve_scrape(socket, registry)).await;
    Ok(())
}

async fn accept_connection(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(cause) => tracing::debug!(%cause, "cannot accept a metrics connection"),
        }
        tokio::time::sleep(POLLING.min_backoff).await;
    }
}

async fn serve_scrape(socket: TcpStream, registry: &Registry) {
    let service = service_fn(|request| {
        std::future::ready(Ok::<_, Infallible>(create_response(request.uri().path(), registry)))
    });
    let connection =
        http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(socket), service);
    let result = tokio::time::timeout(NETWORK.request_timeout, connection).await;
    tracing::trace!(?result, "a metrics connection ended");
}

fn create_response(path: &str, registry: &Registry) -> Response<String> {
    let response = if path == "/metrics" {
        let mut body = String::new();
        text::encode(&mut body, registry).expect("writing to a string cannot fail");
        Response::builder().header(CONTENT_TYPE, OPENMETRICS_TYPE).body(body)
    } else {
        Response::builder().status(StatusCode::NOT_FOUND).body("metrics are at /metrics\n".into())
    };
    response.expect("the status and the header are valid")
}
