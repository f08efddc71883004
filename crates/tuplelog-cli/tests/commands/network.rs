//! Network faults, in a network namespace of the test's own.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use socket2::{Domain, SockRef, Socket, Type};

use crate::support::expect_exit;

const NAMESPACE_VARIABLE: &str = "TUPLELOG_TEST_NETWORK_NAMESPACE";
const PROXY_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

/// Proves that this process has its own network, so that no rule affects the machine.
pub struct PrivateNetwork(());

/// Starts the calling test again in new user, network and mount namespaces, where it runs `test`.
pub fn run_in_private_network(test: impl FnOnce(&PrivateNetwork)) {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        let network = PrivateNetwork(());
        network.run_tool("ip", "link set lo up");
        network.run_tool("nft", "add table ip faults");
        network.run_tool("nft", "add chain ip faults input { type filter hook input priority 0; }");
        return test(&network);
    }
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--net", "--mount"]).arg(std::env::current_exe().unwrap());
    command.args(["--exact", std::thread::current().name().unwrap(), "--nocapture"]);
    let directory = tempfile::tempdir().unwrap();
    command.env(NAMESPACE_VARIABLE, "1").env("TMPDIR", directory.path());
    let (stdout, _) = expect_exit(command.output().unwrap(), 0);
    assert!(stdout.contains("1 passed"), "{stdout}");
    print!("{stdout}");
}

impl PrivateNetwork {
    #[track_caller]
    pub fn run_tool(&self, program: &str, arguments: &str) {
        expect_exit(Command::new(program).args(arguments.split(' ')).output().unwrap(), 0);
    }

    /// Silently drops the packets that match the nftables `expression`.
    pub fn drop_packets(&self, expression: &str) {
        self.run_tool("nft", &format!("add rule ip faults input {expression} drop"));
    }

    /// Returns whether a packet has reached a `counter` in an expression of [`Self::drop_packets`].
    pub fn has_counted_packet(&self) -> bool {
        let output = Command::new("nft").arg("list chain ip faults input").output().unwrap();
        let (rules, _) = expect_exit(output, 0);
        rules.split("counter packets ").skip(1).any(|suffix| !suffix.starts_with("0 "))
    }

    /// Resets the connections from and to `ip`, and sends later ones through a proxy that adds
    /// `delay` in each direction. That needs no netem in the kernel.
    pub fn delay_connections(&self, ip: Ipv4Addr, delay: Duration) {
        let listener = TcpListener::bind((PROXY_IP, 0)).unwrap();
        let proxy = listener.local_addr().unwrap();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                thread::spawn(move || proxy_connection(client, delay));
            }
        });
        self.run_tool("nft", "add chain ip faults output { type nat hook output priority 0; }");
        for selector in [
            format!("ip saddr != {PROXY_IP} ip daddr {ip}"),
            format!("ip saddr {ip} ip daddr != {PROXY_IP}"),
        ] {
            self.run_tool(
                "nft",
                &format!("add rule ip faults output {selector} tcp flags syn dnat to {proxy}"),
            );
            self.run_tool("nft", &format!("add rule ip faults input {selector} tcp flags psh ct status & dnat == 0 reject with tcp reset"));
        }
    }

    /// Queues what `ip` sends, and what it receives, at `rate` each, in the notation of `tc`.
    pub fn limit_rate(&self, ip: Ipv4Addr, rate: &str) {
        self.run_tool("tc", "qdisc add dev lo root handle 1: htb direct_qlen 100000");
        // The traffic within the machine is in no class.
        self.run_tool("tc", &format!("filter add dev lo parent 1: prio 1 u32 match ip src {ip} match ip dst {ip} flowid 1:0"));
        for (class, direction) in [("1:1", "src"), ("1:2", "dst")] {
            self.run_tool(
                "tc",
                &format!("class add dev lo parent 1: classid {class} htb rate {rate}"),
            );
            self.run_tool("tc", &format!("filter add dev lo parent 1: prio 2 u32 match ip {direction} {ip} flowid {class}"));
        }
    }

    pub fn heal_links(&self) {
        self.run_tool("nft", "flush chain ip faults input");
    }
}

fn proxy_connection(client: TcpStream, delay: Duration) -> io::Result<()> {
    let server = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    server.bind(&std::net::SocketAddr::from((PROXY_IP, 0)).into())?;
    server.connect(&SockRef::from(&client).original_dst_v4()?)?;
    start_delayed_copy(client.try_clone()?, server.try_clone()?.into(), delay);
    start_delayed_copy(server.into(), client, delay);
    Ok(())
}

fn start_delayed_copy(mut input: TcpStream, mut output: TcpStream, delay: Duration) {
    let (sender, segments) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = vec![0; 64 << 10];
        while let Ok(length @ 1..) = input.read(&mut buffer)
            && sender.send((Instant::now() + delay, buffer[..length].to_vec())).is_ok()
        {}
    });
    thread::spawn(move || {
        output.set_nodelay(true)?;
        for (due_at, bytes) in segments {
            thread::sleep(due_at.saturating_duration_since(Instant::now()));
            output.write_all(&bytes)?;
        }
        output.shutdown(Shutdown::Both)
    });
}
