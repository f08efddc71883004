//! Accepts each packet number at most once.

use tuplelog_protocol::datagram::PacketNumber;

/// Remembers the 64 numbers up to the highest one, and refuses all that are lower.
#[derive(Debug, Default)]
pub(crate) struct ReplayWindow {
    highest_number: u64,
    /// Bit `n` is set if `highest_number - n` has been inserted.
    bits: u64,
}

impl ReplayWindow {
    /// Records `number`, and returns whether it is new.
    pub fn insert(&mut self, PacketNumber(number): PacketNumber) -> bool {
        if number > self.highest_number {
            self.bits = shift_left(self.bits, number - self.highest_number);
            self.highest_number = number;
        }
        let new_bit = shift_left(1, self.highest_number - number) & !self.bits;
        self.bits |= new_bit;
        new_bit != 0
    }
}

fn shift_left(bits: u64, distance: u64) -> u64 {
    bits.unbounded_shl(distance.try_into().unwrap_or(u32::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn number_is_accepted_once_and_only_within_the_window() {
        let mut window = ReplayWindow::default();
        for (number, is_new) in [
            (0, true),
            (2, true),
            (1, true),
            (100, true),
            (37, true),
            (36, false),
            (100 + (1 << 32), true),
            (99, false),
            (u64::MAX, true),
            (0, false),
        ] {
            assert_eq!(window.insert(PacketNumber(number)), is_new, "{number}");
            assert!(!window.insert(PacketNumber(number)), "{number} again");
        }
    }
}
