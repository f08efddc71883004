//! The program that a job has pinned, so that no recovery or late start mixes two versions of it.
//!
//! The first open after a submission or a resume pins what it has loaded. Workers may load different files,
//! so later ones are compared file by file, and add those that are new.

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::Digest;
use tuplelog_protocol::job::{AssignmentId, ExitCause};
use tuplelog_protocol::message::Refusal;
use tuplelog_protocol::program::{ProgramCheck, ProgramCheckResult, ProgramFile};

use super::ControlState;
use super::table::{Diff, Set, Table};
use super::workers::{LaunchSource, Worker};

/// The programs of a job by the index of their group. A spawned worker counts for the group of its parent.
pub(super) type Programs = Table<Option<usize>, GroupProgram>;

#[derive(Clone, Debug, Default, Serialize, Deserialize, Diff)]
pub(super) struct GroupProgram {
    /// The main file of each stream of the members. Its path may differ between machines.
    mains_by_stream: Table<u32, ProgramFile>,
    /// Spawned workers run different programs, so only the path says which of them must be equal.
    mains_by_path: Table<String, Digest>,
    /// For the digest of each main file, the other files by name.
    files: Table<Digest, Table<String, Digest>>,
    /// The lists whose files are all in `files`.
    list_digests: Set<Digest>,
}

/// How a check relates to the pinned program.
#[derive(Debug, PartialEq, Eq)]
pub enum ProgramComparison {
    /// The answer, which needs no change of the state.
    Known(ProgramCheckResult),
    /// Nothing differs, but the check has something to pin.
    New,
}

impl GroupProgram {
    /// `stream_index` is `None` for a spawned worker.
    fn compare(&self, check: &ProgramCheck, stream_index: Option<u32>) -> ProgramComparison {
        let ProgramCheck { main, list_digest, files, .. } = check;
        let report_change = |cause| ProgramComparison::Known(ProgramCheckResult::Changed(cause));
        let stream_main = stream_index.map(|index| self.mains_by_stream.get(&index));
        let path_digest = self.mains_by_path.get(&main.name);
        match stream_main.flatten().filter(|pinned| pinned.digest != main.digest) {
            Some(pinned) if pinned.name != main.name => {
                return report_change(format!(
                    "it runs {:?}, but its group has pinned {:?} with other contents; each program \
                     needs a group of its own, and any other opens `read_only`; after an edit, \
                     restore the file or keep it, and resume the job",
                    main.name, pinned.name
                ));
            }
            Some(_) => return report_change(describe_change(main)),
            None if path_digest.is_some_and(|&digest| digest != main.digest) => {
                return report_change(describe_change(main));
            }
            None => {}
        }
        if self.list_digests.contains(list_digest) {
            let is_pinned = path_digest.is_some() && stream_main.is_none_or(|main| main.is_some());
            return match is_pinned {
                true => ProgramComparison::Known(ProgramCheckResult::Pinned),
                false => ProgramComparison::New,
            };
        }
        let Some(files) = files else {
            return ProgramComparison::Known(ProgramCheckResult::FilesNeeded);
        };
        let pinned_files = self.files.get(&main.digest);
        let is_changed = |file: &&ProgramFile| {
            let pinned_digest = pinned_files.and_then(|files| files.get(&file.name));
            pinned_digest.is_some_and(|&digest| digest != file.digest)
        };
        files
            .iter()
            .find(is_changed)
            .map(describe_change)
            .map_or(ProgramComparison::New, report_change)
    }

    fn pin(&mut self, check: ProgramCheck, stream_index: Option<u32>) {
        let ProgramCheck { main, list_digest, files, .. } = check;
        if self.list_digests.insert(list_digest) {
            let pinned_files = self.files.get_or_default(main.digest);
            for file in files.expect("a new list is compared by its files") {
                pinned_files.insert(file.name, file.digest);
            }
        }
        self.mains_by_path.insert(main.name.clone(), main.digest);
        if let Some(index) = stream_index.filter(|index| !self.mains_by_stream.contains_key(index))
        {
            self.mains_by_stream.insert(index, main);
        }
    }
}

fn describe_change(file: &ProgramFile) -> String {
    format!(
        "{:?} differs from the version that its job has pinned; restore that or keep the new one, \
         and resume the job",
        file.name
    )
}

fn get_member_stream(worker: &Worker, check: &ProgramCheck) -> Option<u32> {
    matches!(worker.launch, LaunchSource::Group { .. }).then_some(check.stream_index)
}

impl ControlState {
    /// Compares `check` with the pinned program. The stop that unpins it also ends every assignment,
    /// so a deposed leader may answer: the open that follows is refused if its answer was outdated.
    pub fn compare_program(&self, check: &ProgramCheck) -> Result<ProgramComparison, Refusal> {
        let AssignmentId { process: id, .. } = check.assignment;
        let worker = self.tables.workers.get(&id).ok_or(Refusal::Finished)?;
        if self.get_assignment(check.assignment).is_none()
            && self.get_standby_agent(check.assignment).is_none()
        {
            return Err(self.tables.logs[&id].build_fenced_refusal());
        }
        let programs = &self.tables.jobs.records[&worker.job].programs;
        let program = programs.get(&worker.launch.get_group_index()).cloned().unwrap_or_default();
        Ok(program.compare(check, get_member_stream(worker, check)))
    }

    /// Pins what is new in `check`, or fails the job if a file differs.
    pub(super) fn check_program(
        &mut self,
        check: ProgramCheck,
    ) -> Result<ProgramCheckResult, Refusal> {
        let id = check.assignment.process;
        match self.compare_program(&check)? {
            ProgramComparison::New => {
                let worker = &self.tables.workers[&id];
                let (job, group_index) = (worker.job, worker.launch.get_group_index());
                let stream_index = get_member_stream(worker, &check);
                if !self.tables.jobs.records[&job].programs.contains_key(&group_index) {
                    self.announce_spares(job);
                }
                self.get_job_mut(job).programs.get_or_default(group_index).pin(check, stream_index);
                Ok(ProgramCheckResult::Pinned)
            }
            ProgramComparison::Known(check_result) => {
                // The original of a standby may still run the pinned program.
                if let ProgramCheckResult::Changed(cause) = &check_result
                    && self.get_assignment(check.assignment).is_some()
                {
                    self.fail_worker(id, ExitCause::ProgramChanged(cause.clone()), String::new());
                }
                Ok(check_result)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::ids::{AssignmentEpoch, ProcessId};
    use tuplelog_protocol::program::Program;

    use super::*;

    /// Each file is a name and its contents, and the first is the main file. Returns the cause of a refusal.
    fn run_check(
        pinned: &mut GroupProgram,
        stream_index: Option<u32>,
        files: &[(&str, &str)],
    ) -> Option<String> {
        let build_file = |&(name, contents): &(&str, &str)| ProgramFile {
            name: name.into(),
            digest: Digest::compute(contents.as_bytes()),
        };
        let program = Program {
            main: build_file(&files[0]),
            files: files[1..].iter().map(build_file).collect(),
        };
        let assignment = AssignmentId { process: ProcessId(1), epoch: AssignmentEpoch(1) };
        let short_check = program.build_check(assignment, stream_index.unwrap_or(0));
        let check = ProgramCheck { files: Some(program.files), ..short_check.clone() };
        match pinned.compare(&check, stream_index) {
            ProgramComparison::Known(ProgramCheckResult::Changed(cause)) => return Some(cause),
            _ => pinned.pin(check, stream_index),
        }
        let expected = ProgramComparison::Known(ProgramCheckResult::Pinned);
        assert_eq!(pinned.compare(&short_check, stream_index), expected);
        None
    }

    #[test]
    fn files_are_compared_by_name_and_new_ones_are_pinned() {
        let pinned = &mut GroupProgram::default();
        assert_eq!(run_check(pinned, Some(0), &[("/a/model", "1"), ("x", "1")]), None);
        assert_eq!(run_check(pinned, Some(0), &[("/b/model", "1"), ("y", "1")]), None);

        for name in ["x", "y"] {
            let cause = run_check(pinned, Some(1), &[("/a/model", "1"), (name, "2"), ("z", name)]);
            assert!(cause.unwrap().starts_with(&format!("{name:?} differs")));
        }
        assert_eq!(run_check(pinned, Some(1), &[("/a/model", "1"), ("z", "1")]), None);
    }

    #[test]
    fn main_file_is_pinned_for_each_stream_and_for_its_path() {
        let pinned = &mut GroupProgram::default();
        assert_eq!(run_check(pinned, Some(0), &[("/ocean", "1"), ("x", "1")]), None);
        assert_eq!(run_check(pinned, Some(1), &[("/ice", "2"), ("x", "2")]), None);
        assert_eq!(run_check(pinned, None, &[("/tool", "3")]), None);

        assert!(run_check(pinned, Some(0), &[("/tool", "3")]).unwrap().contains("/ocean"));
        assert!(run_check(pinned, Some(2), &[("/ocean", "4")]).is_some());
        assert!(run_check(pinned, None, &[("/ocean", "4")]).is_some());
        assert!(run_check(pinned, None, &[("/tool", "4")]).is_some());
    }
}
