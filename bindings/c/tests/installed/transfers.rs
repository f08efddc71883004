//! Files, slices and composites.

use std::fs;

use tuplelog::{ANY, Array, Composite, template, tuple};

use crate::{Program, TestCluster};

#[test]
#[ignore = "run it with `cargo xtask bindings`"]
fn every_language_moves_files_slices_and_composites() {
    let cluster = TestCluster::start();
    let arrays = vec![Array::from_elements(&[2], &[1.0, 2.0]).unwrap()];
    let composite =
        tuple!["composite", Composite { description: "{}".into(), is_elementwise: true, arrays }];
    for program in ["transfers-c", "transfers-fortran"] {
        let [source, destination] =
            ["source", program].map(|name| cluster.0.directory().join(name));
        fs::write(&source, program).unwrap();
        let mut peer = cluster.open_named_process(&format!("{program}-peer"));
        peer.put(composite.clone()).unwrap();
        for _incarnation in 0..2 {
            let mut command = cluster.create_case_command(program, program);
            Program::start(command.args([&source, &destination])).expect_success();
            assert_eq!(fs::read_to_string(&destination).unwrap(), program);
            fs::remove_file(&destination).unwrap();
        }
        assert_eq!(
            peer.take_many(&template!["composite", ANY], 2).unwrap(),
            std::slice::from_ref(&composite)
        );
    }
}
