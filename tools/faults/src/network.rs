//! A private network namespace, and its packet filter.

use std::fs;
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// Proves that this process has left the network of the machine, so that no rule can affect it.
pub struct PrivateNetwork(());

impl PrivateNetwork {
    /// Moves this process, which must have one thread, and its later children into new user, mount and
    /// network namespaces. It needs no privilege.
    pub fn enter() -> Result<Self> {
        let (user, group) = (rustix::process::getuid(), rustix::process::getgid());
        // SAFETY: the call takes no pointer, and these flags leave memory and descriptors alone.
        if unsafe { libc::unshare(libc::CLONE_NEWUSER | libc::CLONE_NEWNS | libc::CLONE_NEWNET) }
            != 0
        {
            return Err(io::Error::last_os_error())
                .context("cannot create a network namespace; the harness needs user namespaces");
        }
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("0 {} 1", user.as_raw()))?;
        fs::write("/proc/self/gid_map", format!("0 {} 1", group.as_raw()))?;
        let network = Self(());
        // The rules that delay packets have to precede the table of local addresses.
        network
            .run_ip("link set lo up\nrule add priority 2 table local\nrule delete priority 0\n")?;
        network.heal_links()?;
        Ok(network)
    }

    /// Silently drops the packets from each of `sources` to each of `destinations`, their workers
    /// included.
    pub fn cut_links(&self, sources: &[Ipv4Addr], destinations: &[Ipv4Addr]) -> Result<()> {
        let [sources, destinations] = [sources, destinations].map(|addresses| {
            addresses
                .iter()
                .map(|&ip| format!("{ip}, {}", get_worker_address(ip)))
                .collect::<Vec<_>>()
                .join(", ")
        });
        self.run_nft(&format!(
            "add rule ip faults input ip saddr {{ {sources} }} ip daddr {{ {destinations} }} drop\n"
        ))
    }

    /// Silently drops the packets to `destination` that match the nftables `expression`.
    pub fn drop_packets(&self, destination: Ipv4Addr, expression: &str) -> Result<()> {
        self.run_nft(&format!(
            "add rule ip faults input ip daddr {destination} {expression} drop\n"
        ))
    }

    /// Like [`Self::drop_packets`], for the packets from and to `addresses`. They share any rate limit.
    pub fn drop_packets_both_ways(&self, addresses: &[Ipv4Addr], expression: &str) -> Result<()> {
        let addresses = Vec::from_iter(addresses.iter().map(Ipv4Addr::to_string)).join(", ");
        ["saddr", "daddr"].into_iter().try_for_each(|field| {
            self.run_nft(&format!(
                "add rule ip faults input ip {field} {{ {addresses} }} {expression} drop\n"
            ))
        })
    }

    pub fn drop_datagrams(&self, agent_address: Ipv4Addr) -> Result<()> {
        let addresses = [agent_address, get_worker_address(agent_address)];
        self.drop_packets_both_ways(&addresses, "meta l4proto udp")
    }

    pub fn heal_links(&self) -> Result<()> {
        self.run_nft(
            "add table ip faults\n\
             add chain ip faults input { type filter hook input priority 0; }\n\
             flush chain ip faults input\n",
        )
    }

    pub fn run_ip(&self, script: &str) -> Result<()> {
        run_script(Command::new("ip").args(["-batch", "-"]), script)
    }

    fn run_nft(&self, script: &str) -> Result<()> {
        run_script(Command::new("nft").args(["-f", "-"]), script)
    }
}

/// Returns the address from which the workers of the agent at `agent_address` connect. It is not that
/// of the agent, so that a rule can tell them apart.
pub fn get_worker_address(agent_address: Ipv4Addr) -> Ipv4Addr {
    agent_address | Ipv4Addr::new(0, 0, 128, 0)
}

fn run_script(command: &mut Command, script: &str) -> Result<()> {
    let child = command.stdin(Stdio::piped()).spawn();
    let mut child = child
        .with_context(|| format!("cannot start {command:?}; install iproute2 and nftables"))?;
    child.stdin.take().expect("stdin is piped").write_all(script.as_bytes())?;
    let status = child.wait()?;
    ensure!(status.success(), "{command:?} failed on {script:?}: {status}");
    Ok(())
}
