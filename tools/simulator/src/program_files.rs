//! The files of the program, which the operator edits while the job runs. An edit changes no call, so only
//! the pinned program can keep two versions from running between two resumes.

use std::collections::BTreeMap;

use tuplelog_protocol::ids::Digest;
use tuplelog_protocol::program::{Program, ProgramFile};

use crate::environment::Environment;
use crate::{Violation, ensure};

/// The probability of an edit before the start of a stream.
const EDIT_PROBABILITY: f64 = 0.1;

#[derive(Default)]
pub(crate) struct ProgramFiles {
    /// The number of edits of the executable and of a library.
    edit_counts: [u8; 2],
    /// The program that has opened after each number of resumes.
    opened_programs: BTreeMap<u64, Program>,
}

impl ProgramFiles {
    /// Returns whether the job may fail at any time, because a stream has loaded another version.
    pub fn is_edited(&self) -> bool {
        self.edit_counts != [0; 2]
    }

    /// Returns what a stream loads, perhaps after an edit.
    pub fn load_program(&mut self, environment: &mut Environment) -> Program {
        if environment.scenario.workload.has_edits && environment.draw_fault(EDIT_PROBABILITY) {
            environment.increment_count("fault: program edited in a running job");
            let edit_count = &mut self.edit_counts[environment.random.usize(..2)];
            *edit_count = edit_count.saturating_add(1);
        }
        let describe_file = |name: &str, index: usize| ProgramFile {
            name: name.into(),
            digest: Digest::compute(&[self.edit_counts[index]]),
        };
        Program { main: describe_file("model", 0), files: vec![describe_file("library", 1)] }
    }

    pub fn record_open(&mut self, resume_count: u64, program: &Program) -> Result<(), Violation> {
        let pinned = self.opened_programs.entry(resume_count).or_insert_with(|| program.clone());
        ensure!(
            pinned == program,
            "two versions of the program have opened after {resume_count} resumes"
        );
        Ok(())
    }
}
