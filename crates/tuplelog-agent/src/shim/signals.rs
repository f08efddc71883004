//! What an agent writes to the FIFO of a shim, as one byte each.

use std::io;

use crate::core::StopSignal;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ShimSignal {
    Stop(StopSignal),
    /// The worker is no longer a standby.
    Activate,
    /// The record of the spare now has an assignment.
    Assign,
    /// The gang is `Running`, and the file of its endpoints is written.
    StartGang,
    /// The gang is `Finishing`.
    FinishGang,
    /// The gang is `Failing`.
    FailGang,
}

impl ShimSignal {
    /// In the order of their bytes.
    const ALL: [Self; 7] = [
        Self::Stop(StopSignal::Terminate),
        Self::Stop(StopSignal::Kill),
        Self::Activate,
        Self::Assign,
        Self::StartGang,
        Self::FinishGang,
        Self::FailGang,
    ];

    pub(super) fn encode(self) -> [u8; 1] {
        [Self::ALL.iter().position(|&signal| signal == self).expect("`ALL` is complete") as u8]
    }

    /// Waits for the next signal on the standard input.
    pub(super) fn receive() -> Self {
        let mut byte = [u8::MAX];
        let _ = rustix::io::retry_on_intr(|| rustix::io::read(io::stdin(), &mut byte));
        Self::ALL.get(usize::from(byte[0])).copied().unwrap_or(Self::Stop(StopSignal::Kill))
    }
}
