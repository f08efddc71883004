//! Runs a sans-IO [`Endpoint`] on real connections, in the task of whoever polls it.

mod back_pressure;
mod datagrams;
mod idle_links;
mod link;
mod outage;
mod ready_list;
mod silence;

use std::mem;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::time::{Sleep, sleep, sleep_until};
use tuplelog_collections::prefetch_value;
use tuplelog_datagram::{ClientPath, read_path_id};
use tuplelog_protocol::datagram::PathId;
use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::message::Channel;
use tuplelog_protocol::timing::POLLING;
use tuplelog_router::{Endpoint, Transmit};

use self::datagrams::DatagramSockets;
pub use self::idle_links::IdleConfig;
use self::link::{Delivery, Disconnect, Link};
pub use self::ready_list::ReadyList;
use self::ready_list::Source;
use crate::backoff::Backoff;
use crate::datagram::ReceivedDatagram;
use crate::descriptor_timer::DescriptorTimer;
use crate::descriptors::check_own_limit;
use crate::dialer::Dialer;
use crate::error::ConnectError;

/// The datagrams that one poll reads from a socket, so that a flood cannot starve the connections.
const POLL_DATAGRAM_COUNT: usize = 256;
/// The one reply of a call is then a short batch, which needs no second read.
const DATAGRAM_BATCH_LENGTH: usize = 2;

type Sources = SmallVec<[Source; 4]>;

/// The connections, the timer and the discovery of one [`Endpoint`].
///
/// It spawns no task: nothing happens unless it is polled, within a tokio runtime, and it must be
/// polled after every change through [`endpoint_mut`](Self::endpoint_mut).
pub struct Driver<E> {
    endpoint: E,
    /// It opens the connections.
    pub dialer: Dialer,
    /// It applies from the next new connection on.
    pub idle_config: IdleConfig,
    /// It replaces the timer of tokio, for an endpoint whose timeout mostly expires before it changes.
    pub descriptor_timer: Option<DescriptorTimer>,
    /// When to close the idle connections next. The check needs no wakeup of its own, because a worker renews its lease.
    idle_check_at: Option<Instant>,
    links: Vec<Link>,
    link_indexes: FxHashMap<(StoreId, Channel), usize>,
    /// The indexes of the links that may have a timeout, which spares a scan of all for each call.
    timed_link_indexes: SmallVec<[usize; 4]>,
    datagrams: DatagramSockets,
    /// Present until a server is found, and while the address of a silent one is checked. Each
    /// failed connection also refreshes the addresses.
    discovery: Option<BoxFuture<'static, Result<(), ConnectError>>>,
    /// What the endpoint was last told.
    servers: Vec<StoreId>,
    timer: Pin<Box<Option<Sleep>>>,
    /// When `timer` fires, unless it has fired.
    timer_deadline: Option<Instant>,
    timer_waker: Waker,
    external_waker: Waker,
    ready_list: ReadyList<Source>,
    permanent_error: Option<ConnectError>,
    has_logged_refusal: bool,
    /// When the last message of any server arrived.
    received_at: Option<Instant>,
}

impl<E: Endpoint> Driver<E> {
    /// Creates a driver with connections of its own. Must be called within a tokio runtime.
    pub fn new(dialer: Dialer, endpoint: E) -> Self {
        let ready_list = ReadyList::default();
        ready_list.create_waker(Source::Discovery).wake();
        ready_list.create_waker(Source::External).wake();
        Self {
            endpoint,
            idle_config: IdleConfig::default(),
            descriptor_timer: None,
            idle_check_at: None,
            links: Vec::new(),
            link_indexes: FxHashMap::default(),
            timed_link_indexes: SmallVec::new(),
            datagrams: DatagramSockets {
                sockets: SmallVec::new(),
                peak_delay: Default::default(),
                waker: ready_list.create_waker(Source::Datagrams),
            },
            discovery: Some(wait_for_servers(dialer.clone(), None).boxed()),
            dialer,
            servers: Vec::new(),
            timer: Box::pin(None),
            timer_deadline: None,
            timer_waker: ready_list.create_waker(Source::Timer),
            external_waker: ready_list.create_waker(Source::External),
            ready_list,
            permanent_error: None,
            has_logged_refusal: false,
            received_at: None,
        }
    }

    /// The endpoint.
    pub fn endpoint(&self) -> &E {
        &self.endpoint
    }

    /// The endpoint. Its output is sent by the next [`poll`](Self::poll).
    pub fn endpoint_mut(&mut self) -> &mut E {
        &mut self.endpoint
    }

    /// Does the I/O and the timeouts that are ready, and wakes the task when there are more. The
    /// caller then collects the events of the endpoint.
    ///
    /// Fails with an error that [is permanent](ConnectError::is_permanent), such as a rejected
    /// credential. The driver stays usable, and keeps retrying if it is polled again.
    pub fn poll(&mut self, context: &mut Context<'_>) -> Result<(), ConnectError> {
        self.poll_with_inputs(context, |_, _| {})
    }

    /// Like [`Self::poll`], but starts with `deliver_inputs` in the first poll, and whenever
    /// [`Self::waker`], which is also its second argument, has been woken.
    pub fn poll_with_inputs(
        &mut self,
        context: &mut Context<'_>,
        deliver_inputs: impl FnOnce(&mut E, &Waker),
    ) -> Result<(), ConnectError> {
        let mut sources = Sources::new();
        self.ready_list.take_sources(&mut sources);
        if sources.contains(&Source::External) {
            deliver_inputs(&mut self.endpoint, &self.external_waker);
        }
        let now = Instant::now();
        // A late reply must be seen before the timeout of its call, and before a `NotPending`.
        if sources.contains(&Source::Datagrams) {
            self.receive_datagrams(now);
        }
        for &index in &self.timed_link_indexes {
            if self.links[index].poll_timeout().is_some_and(|deadline| deadline <= now) {
                sources.push(Source::Link(index));
            }
        }
        for source in sources.drain(..) {
            match source {
                Source::Discovery => self.poll_discovery(now),
                Source::Timer => self.timer_deadline = None,
                Source::Datagrams | Source::External => {}
                Source::Link(index) => self.poll_link(now, index),
            }
        }
        if self.endpoint.poll_timeout().is_some_and(|deadline| deadline <= now) {
            self.endpoint.handle_timeout(now);
        }
        while self.queue_transmits(now, &mut sources) {
            for source in sources.drain(..) {
                if let Source::Link(index) = source {
                    self.poll_link(now, index);
                }
            }
        }
        if self.idle_check_at.is_some_and(|check_at| check_at <= now) {
            self.close_idle_links(now);
        }
        self.arm_timer();
        self.ready_list.register_task(context.waker());
        self.permanent_error.take().map_or(Ok(()), Err)
    }

    /// Starts to load what the reply to a pending call will touch into the cache of the processor. Each
    /// step follows the pointers that the previous one has loaded.
    pub fn prefetch_state(&mut self) {
        self.ready_list.prefetch_state();
        prefetch_value(&*self.timer);
        let Some(link) = self.timed_link_indexes.last().map(|&index| &self.links[index]) else {
            return;
        };
        prefetch_value(link);
        self.endpoint.prefetch_state(link.store);
        let path = link.prefetch_path();
        self.link_indexes.get(&(link.store, link.channel)).inspect(|index| prefetch_value(*index));
        path.into_iter().for_each(ClientPath::prefetch_call);
    }

    /// Wakes the task that the next event of the driver would, whichever that is by then.
    pub fn waker(&self) -> &Waker {
        &self.external_waker
    }

    /// Makes the next event wake `task` instead of the task that polled last.
    pub fn register_task(&self, task: &Waker) {
        self.ready_list.register_task(task);
    }

    /// Sends the output of the endpoint in datagrams, or else moves it to its links and lists those
    /// in `sources`, so that each writes all of its messages at once. Returns whether it listed any.
    fn queue_transmits(&mut self, now: Instant, sources: &mut Sources) -> bool {
        while let Some(Transmit { store, channel, message }) = self.endpoint.poll_transmit() {
            let index = self.find_or_create_link(now, store, channel);
            match self.links[index].send_message(now, message, &self.datagrams) {
                Delivery::Sent => self.track_timeout(index),
                Delivery::Queued if sources.contains(&Source::Link(index)) => {}
                Delivery::Queued => sources.push(Source::Link(index)),
            }
        }
        while let Some((store, channel)) = self.endpoint.poll_expected_connection() {
            let index = self.find_or_create_link(now, store, channel);
            if self.links[index].connect_if_closed(now, &self.dialer) {
                sources.push(Source::Link(index));
            }
        }
        !sources.is_empty()
    }

    fn find_or_create_link(&mut self, now: Instant, store: StoreId, channel: Channel) -> usize {
        let index = *self.link_indexes.entry((store, channel)).or_insert(self.links.len());
        if index == self.links.len() {
            let waker = self.ready_list.create_waker(Source::Link(index));
            self.links.push(Link::new(now, store, channel, PathId(index as u64), waker));
        }
        index
    }

    /// `arm_timer` removes the link again if it has no timeout.
    fn track_timeout(&mut self, index: usize) {
        if !self.timed_link_indexes.contains(&index) {
            self.timed_link_indexes.push(index);
        }
    }

    fn receive_datagrams(&mut self, now: Instant) {
        for socket in &self.datagrams.sockets {
            let mut handle_datagram = |datagram: ReceivedDatagram<'_>| {
                if let Some(PathId(index)) = read_path_id(datagram.bytes)
                    && let Some(link) = self.links.get_mut(index as usize)
                    && let Some(reply) = link.handle_datagram(datagram.arrived_at, datagram.bytes)
                {
                    if let Some(sample) = reply.sample {
                        self.datagrams.peak_delay.record_delay(now, sample.network_delay);
                        self.endpoint.handle_path_sample(now, link.store, sample);
                    }
                    self.received_at = Some(now);
                    self.endpoint.handle_message(now, link.store, reply.message);
                }
            };
            if (0..POLL_DATAGRAM_COUNT / DATAGRAM_BATCH_LENGTH)
                .all(|_| socket.receive_datagrams::<DATAGRAM_BATCH_LENGTH>(&mut handle_datagram))
            {
                self.datagrams.waker.wake_by_ref();
            }
        }
    }

    fn poll_link(&mut self, now: Instant, index: usize) {
        let link = &mut self.links[index];
        let (store, channel, was_open) = (link.store, link.channel, link.is_open());
        let received_at = self.received_at;
        let handle_message = |message| {
            self.received_at = Some(now);
            self.endpoint.handle_message(now, store, message)
        };
        let result = link.poll(now, received_at, &self.dialer, &mut self.datagrams, handle_message);
        if !was_open && link.is_open() {
            self.idle_check_at.get_or_insert(now + self.idle_config.timeout);
        }
        if let Ok(activity) = &result {
            if activity.has_partial_message {
                self.endpoint.handle_partial_message(now, store);
            }
            if activity.has_upload_progress {
                self.endpoint.handle_upload_progress(now, store);
            }
            if activity.has_back_pressure {
                self.endpoint.handle_back_pressure(now, store, channel);
            }
        }
        let (silent_address, is_attempt_slow) =
            (link.poll_silent_address(now), link.poll_slow_attempt(now));
        self.track_timeout(index);
        if let Some(address) = silent_address {
            self.dialer.book().mark_failed(store, address);
        }
        if silent_address.is_some() || is_attempt_slow && self.is_connecting_to_all_servers() {
            self.discovery
                .get_or_insert_with(|| wait_for_servers(self.dialer.clone(), None).boxed());
            self.ready_list.create_waker(Source::Discovery).wake();
        }
        let Err(disconnect) = result else { return };
        self.endpoint.handle_disconnect(now, store, channel);
        // The bulk connection has a long timeout, so it relies on this one to notice a partition.
        if was_open
            && let Some(&bulk_index) = self.link_indexes.get(&(store, Channel::Bulk))
            && self.links[bulk_index].is_open()
        {
            self.links[bulk_index].close();
            self.endpoint.handle_disconnect(now, store, Channel::Bulk);
        }
        if let Disconnect::Failed(cause) = disconnect {
            tracing::debug!(%store, ?channel, %cause, "connection failed");
            self.report_servers(now);
            self.report_cause(now, store, cause);
        }
    }

    fn report_cause(&mut self, now: Instant, store: StoreId, cause: ConnectError) {
        if let ConnectError::TooManyConnections { .. } | ConnectError::OwnDescriptorLimit { .. } =
            cause
        {
            if !mem::replace(&mut self.has_logged_refusal, true) {
                tracing::warn!(%store, "{cause}");
            }
            self.endpoint.handle_connection_refusal(now, store, cause.to_string());
        } else if cause.is_permanent() {
            self.permanent_error = Some(cause);
        }
    }

    /// Until one of those attempts times out, no reply and no failure would lead to another server.
    fn is_connecting_to_all_servers(&self) -> bool {
        (self.servers.iter())
            .all(|store| self.links.iter().any(|link| link.store == *store && link.is_connecting()))
    }

    fn poll_discovery(&mut self, now: Instant) {
        let Some(discovery) = &mut self.discovery else { return };
        let waker = self.ready_list.create_waker(Source::Discovery);
        match discovery.poll_unpin(&mut Context::from_waker(&waker)) {
            // A worker has the addresses of its agent, so it need not wait for the handshake with a seed.
            Poll::Pending if self.servers.is_empty() && self.dialer.has_found_store() => {
                self.report_servers(now)
            }
            Poll::Pending => {}
            Poll::Ready(Ok(())) => {
                self.discovery = None;
                self.close_stale_links(now);
                self.report_servers(now);
            }
            Poll::Ready(Err(cause)) => {
                *discovery =
                    wait_for_servers(self.dialer.clone(), Some(POLLING.max_backoff)).boxed();
                self.report_cause(now, StoreId(0), cause);
                waker.wake();
            }
        }
    }

    fn close_stale_links(&mut self, now: Instant) {
        for link in self.links.iter_mut().filter(|link| link.has_stale_address(&self.dialer)) {
            link.close();
            self.endpoint.handle_disconnect(now, link.store, link.channel);
        }
    }

    #[cold]
    fn close_idle_links(&mut self, now: Instant) {
        for link in self.idle_config.list_idle_links(now, &mut self.links) {
            if self.endpoint.release_connection(link.store, link.channel) {
                link.close();
            }
        }
        let has_surplus = self.idle_config.has_surplus(&self.links);
        self.idle_check_at = has_surplus.then(|| now + self.idle_config.timeout);
    }

    fn report_servers(&mut self, now: Instant) {
        let servers = self.dialer.book().list_stores();
        if servers != self.servers {
            self.servers.clone_from(&servers);
            self.endpoint.handle_servers(now, servers);
        }
    }

    /// Replaces the timer whenever the deadline changes. After `Sleep::reset` to a later time, tokio
    /// would still wake the thread at the earlier one, and a wakeup costs as much as a call.
    fn arm_timer(&mut self) {
        self.timed_link_indexes.retain(|&mut index| self.links[index].poll_timeout().is_some());
        let deadline = (self.timed_link_indexes.iter())
            .filter_map(|&index| self.links[index].poll_timeout())
            .chain(self.endpoint.poll_timeout())
            .min();
        if deadline == self.timer_deadline {
            return;
        }
        self.timer_deadline = deadline;
        if let Some((timer, deadline)) = self.descriptor_timer.as_mut().zip(deadline) {
            if timer.poll_deadline(&mut Context::from_waker(&self.timer_waker), deadline).is_ready()
            {
                self.timer_waker.wake_by_ref();
            }
            return;
        }
        self.timer.set(deadline.map(|deadline| sleep_until(deadline.into())));
        if let Some(timer) = self.timer.as_mut().as_pin_mut()
            && timer.poll(&mut Context::from_waker(&self.timer_waker)).is_ready()
        {
            self.timer_waker.wake_by_ref();
        }
    }
}

async fn wait_for_servers(dialer: Dialer, delay: Option<Duration>) -> Result<(), ConnectError> {
    if let Some(delay) = delay {
        sleep(delay).await;
    }
    let mut backoff = Backoff::default();
    while dialer.discover_stores().await?.is_empty() {
        check_own_limit()?;
        sleep(backoff.next_delay()).await;
    }
    Ok(())
}
