//! Delays packets in a TUN device, because many kernels lack the `netem` queueing discipline.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, poll};

use crate::network::PrivateNetwork;

const DEVICE_NAME: &str = "delay";
const MAX_PACKET_BYTES: usize = 65_535;

/// Delays each packet from or to one of `addresses` by `delay`, and returns at `end`.
pub fn delay_packets(
    network: &PrivateNetwork,
    addresses: &[Ipv4Addr],
    delay: Duration,
    end: Instant,
) -> Result<()> {
    let device = create_device().context("cannot create a TUN device with /dev/net/tun")?;
    // The packets have loopback addresses, and return through the device that they left by.
    for setting in ["route_localnet", "accept_local"] {
        fs::write(format!("/proc/sys/net/ipv4/conf/{DEVICE_NAME}/{setting}"), "1")?;
    }
    let build_rules = |action: &str| -> String {
        let selectors = addresses.iter().flat_map(|ip| [format!("from {ip}"), format!("to {ip}")]);
        selectors.map(|own| format!("rule {action} priority 1 iif lo {own} table 1\n")).collect()
    };
    network.run_ip(&format!(
        "link set {DEVICE_NAME} mtu {MAX_PACKET_BYTES} txqueuelen 10000 up\n\
         route add default dev {DEVICE_NAME} src 127.0.0.1 table 1\n{}",
        build_rules("add")
    ))?;
    forward_packets(&device, delay, end)?;
    network.run_ip(&build_rules("delete"))
}

/// Closing the file deletes the device and its route.
fn create_device() -> io::Result<File> {
    let device = File::options().read(true).write(true).open("/dev/net/tun")?;
    let mut request = libc::ifreq {
        ifr_name: [0; libc::IFNAMSIZ],
        ifr_ifru: libc::__c_anonymous_ifr_ifru {
            ifru_flags: (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short,
        },
    };
    for (target, byte) in request.ifr_name.iter_mut().zip(DEVICE_NAME.bytes()) {
        *target = byte as libc::c_char;
    }
    // SAFETY: `TUNSETIFF` takes a pointer to an `ifreq`, and `request` outlives the call.
    if unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(device)
}

fn forward_packets(mut device: &File, delay: Duration, end: Instant) -> Result<()> {
    let mut packets = VecDeque::<(Instant, Vec<u8>)>::new();
    let mut buffer = vec![0; MAX_PACKET_BYTES];
    while Instant::now() < end {
        while let Some((_, packet)) = packets.pop_front_if(|(time, _)| *time <= Instant::now()) {
            device.write_all(&packet)?;
        }
        let deadline = packets.front().map_or(end, |(time, _)| *time);
        let timeout = deadline.saturating_duration_since(Instant::now()).try_into()?;
        if poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&timeout))? > 0 {
            let length = device.read(&mut buffer)?;
            packets.push_back((Instant::now() + delay, buffer[..length].to_vec()));
        }
    }
    Ok(())
}
