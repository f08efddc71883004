//! Copies of a replica over a link with a limited rate. Times are simulated.

use crate::machine::QUEUE_LENGTH;
use crate::simulation::Simulation;

#[test]
fn copy_over_a_slow_link_sends_its_data_once() {
    QUEUE_LENGTH.set(500);
    let [fast_bytes, slow_bytes @ ..] = [None, Some(3), Some(1)].map(|bulk_bytes_per_ms| {
        let mut simulation = Simulation::new(1, 4, &[&[0, 1, 2]]);
        simulation.run_for(10_000);
        simulation.load_percent = 0;
        simulation.network.bulk_bytes_per_ms = bulk_bytes_per_ms;
        simulation.move_shard(0, &[0, 1, 3]);
        simulation.run_until(600_000 * 3 / bulk_bytes_per_ms.unwrap_or(3), |this| {
            this.controller.is_converged()
        });
        simulation.sum_bulk_bytes()
    });
    for slow_bytes in slow_bytes {
        assert!(slow_bytes <= fast_bytes / 10 * 11, "{slow_bytes} against {fast_bytes} bytes");
    }
}
