//! A program that reads with many shapes of template.

use std::time::{Duration, Instant};

use tuplelog::{FieldType, Template, Tuple, Value};

use crate::backlog::open_process;
use crate::support::TestCluster;

const VARIED_FIELD_COUNT: usize = 7;

#[test]
fn reads_with_65_shapes_of_template_build_each_index_once() {
    let cluster = TestCluster::start(0);
    let mut process = open_process(&cluster, "reader");
    let routing_fields = [Value::Str("row".into()), Value::Int(0)];
    let create_tuple =
        |id| Tuple([routing_fields.to_vec(), vec![Value::Int(id); VARIED_FIELD_COUNT]].concat());
    process.put_many((0..20_000).map(create_tuple).collect()).unwrap();
    let mut read_with_each_shape = || {
        let (started_at, start_ticks) = (Instant::now(), sum_server_cpu_ticks(&cluster));
        for shape in 1..=65 {
            let expected = create_tuple(shape);
            let mut template = Template(expected.0.iter().cloned().map(Into::into).collect());
            for index in (0..VARIED_FIELD_COUNT).filter(|index| shape >> index & 1 == 0) {
                template.0[routing_fields.len() + index] = FieldType::Int.into();
            }
            assert_eq!(process.read(&template).unwrap(), expected);
        }
        (sum_server_cpu_ticks(&cluster) - start_ticks, started_at.elapsed())
    };
    let [first, second]: [(u64, Duration); 2] = [(); 2].map(|()| read_with_each_shape());
    // Other load lengthens a cycle, and the timers of the servers use CPU time for as long.
    let idle_rate = measure_idle_ticks_per_second(&cluster, first.1.max(second.1));
    println!("CPU ticks and time of each cycle: {first:?}, {second:?}; idle rate: {idle_rate}");
    let [first_ticks, second_ticks] =
        [first, second].map(|(ticks, duration)| ticks as f64 - idle_rate * duration.as_secs_f64());
    assert!(second_ticks.max(0.0) < first_ticks / 2.0);
}

fn measure_idle_ticks_per_second(cluster: &TestCluster, duration: Duration) -> f64 {
    let (started_at, start_ticks) = (Instant::now(), sum_server_cpu_ticks(cluster));
    std::thread::sleep(duration);
    (sum_server_cpu_ticks(cluster) - start_ticks) as f64 / started_at.elapsed().as_secs_f64()
}

/// Returns the user time of the servers, which is nearly independent of other load.
fn sum_server_cpu_ticks(cluster: &TestCluster) -> u64 {
    let read_ticks = |pid: u32| -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
        status.rsplit_once(") ").unwrap().1.split(' ').nth(11).unwrap().parse().unwrap()
    };
    cluster.0.nodes().iter().map(|node| read_ticks(node.pid)).sum()
}
