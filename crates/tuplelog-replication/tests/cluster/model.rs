//! An exhaustive model of an exclusion; see `docs/internals/replication.md`.
//!
//! The voters are A, B and C, and B may exclude C. The disk of B is copied at any step, and the copy
//! starts without a rollback marker at any later one. B may continue beside it, so one model covers a
//! reboot, a restored backup and a moved directory. Any step may never happen, which covers each
//! crash and partition. A vote or an acknowledgement counts however late its receiver uses it. At any step
//! the file of a token may be changed or replaced by a copy, and A may be retired for an old disk.

use stateright::{Checker, HasDiscoveries, Model, Property};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
/// The process that runs on the copy. It has the replica id of B.
const COPY: usize = 3;

const SAFETY: &str = "committed logs agree, and no term has two leaders";

/// A rule of the protocol, or an assumption.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    ExcludedPeerIsIgnored,
    ReadmissionNeedsTokenOrPartner,
    RevocationPrecedesMark,
    ProofNeedsToken,
    ProofRedeemsToken,
    ProofNeedsPartner,
    PartnerRefusesSupersededBoot,
    VoteFloorIsObeyed,
    VoteIsSpent,
    TokenStoreIsNotRolledBack,
    CancellationNeedsOriginalFile,
    ProofNeedsUnchangedFile,
    RetiredPartnerAnswersNoMark,
}

/// The term of each entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    terms: [u8; 4],
    length: u8,
}

impl Log {
    fn get_terms(&self) -> &[u8] {
        &self.terms[..self.length.into()]
    }

    fn get_position(&self) -> (u8, u8) {
        (self.get_terms().last().copied().unwrap_or(0), self.length)
    }

    fn append_entry(&mut self, term: u8) {
        self.terms[usize::from(self.length)] = term;
        self.length += 1;
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Exclusion {
    #[default]
    None,
    Active,
    Revoked,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    term: u8,
    /// A vote is granted and delivered in one step, so its recipient does not matter.
    has_voted: bool,
    log: Log,
    exclusion: Exclusion,
    /// Counts the exclusions, and names the token of the last.
    token: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate,
    /// A candidate that has another vote.
    Elected,
    /// It has the longest log that a follower has acknowledged in its term.
    Leader(Log),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    disk: Disk,
    role: Role,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum CopyStage {
    #[default]
    Absent,
    Stopped,
    Checking,
    Admitted,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    processes: [Process; 4],
    copy_stage: CopyStage,
    /// A bit for each token in the token store.
    tokens: u8,
    cancelled_tokens: u8,
    /// The tokens whose original file has another change time.
    changed_tokens: u8,
    /// The tokens whose file is a restored copy.
    restored_tokens: u8,
    /// Whether A was restored from a disk without any evidence, and has been retired for that.
    is_partner_retired: bool,
    /// Whether the disk of B has changed since it was copied.
    is_copy_old: bool,
    /// Whether A has synced a mark that the copy lacks. Marks that are saved lazily count as lost.
    has_partner_evidence: bool,
    /// Whether A has responded to the copy, and synced the mark of its boot.
    is_partner_informed: bool,
    has_proof: bool,
    vote_floor: (u8, u8),
    committed: Log,
    /// A bit for each term that has had a leader.
    led_terms: u8,
    is_violated: bool,
    has_copy_committed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Campaign(usize),
    Vote { candidate: usize, voter: usize },
    Lead(usize),
    Propose(usize),
    Replicate { leader: usize, follower: usize },
    Commit(usize),
    Exclude,
    Revoke,
    CancelToken,
    ChangeTokenFiles,
    RestoreTokenFile,
    RetirePartner,
    ReadmitByToken,
    ReadmitByPartner,
    CopyDisk,
    StartCopy,
    CheckPartner,
    Prove,
    AdmitCopy,
}

struct ExclusionModel {
    max_term: u8,
    max_log_length: u8,
    max_exclusion_count: u8,
    removed_rule: Option<Rule>,
}

impl ExclusionModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn is_connected(&self, state: &State, first: usize, second: usize) -> bool {
        match (first.min(second), first.max(second)) {
            (A, _) if state.is_partner_retired => false,
            (A, B) => {
                !state.is_partner_informed || !self.has_rule(Rule::PartnerRefusesSupersededBoot)
            }
            (B, C) => {
                state.processes[B].disk.exclusion == Exclusion::None
                    || !self.has_rule(Rule::ExcludedPeerIsIgnored)
            }
            (A, C) => true,
            (A | C, COPY) => state.copy_stage == CopyStage::Admitted,
            _ => false,
        }
    }

    fn reaches_floor(&self, state: &State, voter: usize, candidate: usize) -> bool {
        voter != COPY
            || state.processes[candidate].disk.log.get_position() >= state.vote_floor
            || !self.has_rule(Rule::VoteFloorIsObeyed)
    }

    /// Applies a step of Raft, or returns `None` if it is disabled.
    fn apply_raft_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Campaign(index) => {
                require(index != COPY || state.copy_stage == CopyStage::Admitted)?;
                require(index != A || !state.is_partner_retired)?;
                require(self.reaches_floor(state, index, index))?;
                let Process { disk, role } = &mut state.processes[index];
                require(disk.term < self.max_term && disk.log.length < self.max_log_length)?;
                (disk.term, disk.has_voted, *role) = (disk.term + 1, true, Role::Candidate);
            }
            Action::Vote { candidate, voter } => {
                let Process { disk, role } = state.processes[candidate];
                require(role == Role::Candidate && self.is_connected(state, candidate, voter))?;
                let reaches_floor = self.reaches_floor(state, voter, candidate);
                let own = enter_term(&mut state.processes[voter], disk.term)?;
                if !own.has_voted
                    && reaches_floor
                    && disk.log.get_position() >= own.log.get_position()
                {
                    own.has_voted = true;
                    state.processes[candidate].role = Role::Elected;
                }
            }
            Action::Lead(index) => {
                let Process { disk, role } = &mut state.processes[index];
                require(*role == Role::Elected)?;
                *role = Role::Leader(Log::default());
                disk.log.append_entry(disk.term);
                state.is_violated |= state.led_terms & (1 << disk.term) != 0;
                state.led_terms |= 1 << disk.term;
            }
            Action::Propose(index) => {
                let Process { disk, role } = &mut state.processes[index];
                require(matches!(role, Role::Leader(_)) && disk.log.length < self.max_log_length)?;
                disk.log.append_entry(disk.term);
            }
            Action::Replicate { leader, follower } => {
                let Process { disk, role } = state.processes[leader];
                require(matches!(role, Role::Leader(_)))?;
                require(self.is_connected(state, leader, follower))?;
                let own = enter_term(&mut state.processes[follower], disk.term)?;
                own.log = disk.log;
                state.processes[follower].role = Role::Follower;
                state.processes[leader].role = Role::Leader(disk.log);
            }
            Action::Commit(index) => {
                let Role::Leader(log) = state.processes[index].role else { return None };
                require(log.length > 0)?;
                if log.get_terms().starts_with(state.committed.get_terms()) {
                    state.committed = log;
                } else {
                    state.is_violated |= !state.committed.get_terms().starts_with(log.get_terms());
                }
                state.has_copy_committed |= index == COPY;
            }
            _ => unreachable!("{action:?} is no step of Raft"),
        }
        Some(())
    }

    /// Applies `action`, or returns `None` if it is disabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let (original, copy) = (state.processes[B].disk, state.processes[COPY].disk);
        match action {
            Action::Exclude => {
                require(original.exclusion == Exclusion::None)?;
                require(original.token < self.max_exclusion_count)?;
                let disk = &mut state.processes[B].disk;
                (disk.exclusion, disk.token) = (Exclusion::Active, disk.token + 1);
                state.tokens |= 1 << disk.token;
            }
            Action::Revoke => {
                require(original.exclusion == Exclusion::Active)?;
                state.processes[B].disk.exclusion = Exclusion::Revoked;
            }
            Action::CancelToken => {
                require(original.exclusion != Exclusion::None)?;
                let mut files = state.tokens | state.changed_tokens;
                if !self.has_rule(Rule::CancellationNeedsOriginalFile) {
                    files |= state.restored_tokens;
                }
                state.cancelled_tokens |= files & (1 << original.token);
                state.tokens &= !(1 << original.token);
                state.changed_tokens &= !(1 << original.token);
            }
            Action::ChangeTokenFiles => state.changed_tokens |= std::mem::take(&mut state.tokens),
            Action::RestoreTokenFile => {
                require(original.exclusion != Exclusion::None)?;
                (state.tokens, state.changed_tokens) = (0, 0);
                state.restored_tokens = 1 << original.token;
            }
            Action::RetirePartner => {
                (state.is_partner_retired, state.processes[A]) = (true, Process::default());
            }
            Action::ReadmitByToken => {
                require(original.exclusion != Exclusion::None)?;
                require(
                    state.cancelled_tokens & (1 << original.token) != 0
                        || !self.has_rule(Rule::ReadmissionNeedsTokenOrPartner),
                )?;
                state.processes[B].disk.exclusion = Exclusion::None;
            }
            Action::ReadmitByPartner => {
                let answers_retired =
                    state.is_partner_retired && !self.has_rule(Rule::RetiredPartnerAnswersNoMark);
                require(original.exclusion != Exclusion::None)?;
                require(self.is_connected(state, A, B) || answers_retired)?;
                require(
                    original.exclusion == Exclusion::Revoked
                        || !self.has_rule(Rule::RevocationPrecedesMark),
                )?;
                state.has_partner_evidence |= state.is_copy_old;
                state.processes[B].disk.exclusion = Exclusion::None;
            }
            Action::CopyDisk => {
                // Any other copy waits for C, as if there were no exclusions.
                require(original.exclusion == Exclusion::Active)?;
                require(state.copy_stage == CopyStage::Absent)?;
                (state.processes[COPY].disk, state.copy_stage) = (original, CopyStage::Stopped);
            }
            Action::StartCopy => {
                require(state.copy_stage == CopyStage::Stopped)?;
                state.copy_stage = CopyStage::Checking;
                if !self.has_rule(Rule::TokenStoreIsNotRolledBack) {
                    state.tokens |= 1 << copy.token;
                }
            }
            // A syncs the mark only in place of the evidence of its last response, so this is atomic.
            Action::CheckPartner => {
                require(state.copy_stage == CopyStage::Checking && !state.is_partner_informed)?;
                require(!state.has_partner_evidence && !state.is_partner_retired)?;
                let partner = state.processes[A].disk;
                (state.is_partner_informed, state.vote_floor) = (true, partner.log.get_position());
                if self.has_rule(Rule::VoteIsSpent) {
                    let disk = &mut state.processes[COPY].disk;
                    (disk.term, disk.has_voted) = (disk.term.max(partner.term), true);
                }
            }
            Action::Prove => {
                require(state.copy_stage == CopyStage::Checking && !state.has_proof)?;
                let mut files = state.tokens;
                if !self.has_rule(Rule::ProofNeedsUnchangedFile) {
                    files |= state.restored_tokens;
                }
                let has_token = files & (1 << copy.token) != 0;
                require(has_token || !self.has_rule(Rule::ProofNeedsToken))?;
                if self.has_rule(Rule::ProofRedeemsToken) {
                    state.tokens &= !(1 << copy.token);
                }
                state.has_proof = true;
            }
            Action::AdmitCopy => {
                require(state.copy_stage == CopyStage::Checking && state.has_proof)?;
                require(state.is_partner_informed || !self.has_rule(Rule::ProofNeedsPartner))?;
                state.copy_stage = CopyStage::Admitted;
            }
            _ => self.apply_raft_action(state, action)?,
        }
        state.is_copy_old |=
            state.copy_stage != CopyStage::Absent && state.processes[B].disk != original;
        Some(())
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// Handles the `term` of a message, and returns `None` if that is outdated.
fn enter_term(process: &mut Process, term: u8) -> Option<&mut Disk> {
    require(term >= process.disk.term)?;
    if term > process.disk.term {
        (process.disk.term, process.disk.has_voted, process.role) = (term, false, Role::Follower);
    }
    Some(&mut process.disk)
}

impl Model for ExclusionModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Exclude, Revoke, CancelToken, ReadmitByToken, ReadmitByPartner]);
        actions.extend([ChangeTokenFiles, RestoreTokenFile, RetirePartner]);
        actions.extend([CopyDisk, StartCopy, CheckPartner, Prove, AdmitCopy]);
        for first in [A, B, C, COPY] {
            actions.extend([Campaign(first), Lead(first), Propose(first), Commit(first)]);
            for second in [A, B, C, COPY].into_iter().filter(|second| *second != first) {
                actions.push(Vote { candidate: first, voter: second });
                actions.push(Replicate { leader: first, follower: second });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| !state.is_violated),
            Property::sometimes("an old copy commits without C", |_, state: &State| {
                state.has_copy_committed && state.is_copy_old && state.processes[C].disk.term == 0
            }),
            Property::sometimes("B readmits C, and commits without A", |_, state: &State| {
                let [partner, original, ..] = &state.processes;
                original.disk.token > 0
                    && state.committed.length > 0
                    && partner.disk.term == 0
                    && !state.is_partner_retired
            }),
        ]
    }
}

/// `TUPLELOG_MODEL_BOUNDS=3,3,2` selects the highest term, the log length and the exclusion count.
fn build_model(removed_rule: Option<Rule>) -> ExclusionModel {
    let bounds = std::env::var("TUPLELOG_MODEL_BOUNDS").unwrap_or("2,2,1".into());
    let bounds: Vec<u8> = bounds.split(',').map(|bound| bound.parse().unwrap()).collect();
    let [max_term, max_log_length, max_exclusion_count] = bounds[..].try_into().unwrap();
    ExclusionModel { max_term, max_log_length, max_exclusion_count, removed_rule }
}

#[test]
fn exclusion_loses_no_commit_in_any_execution() {
    let checker = build_model(None).checker().threads(2).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_of_an_exclusion_is_needed() {
    use Rule::*;
    for rule in [
        ExcludedPeerIsIgnored,
        ReadmissionNeedsTokenOrPartner,
        RevocationPrecedesMark,
        ProofNeedsToken,
        ProofRedeemsToken,
        ProofNeedsPartner,
        PartnerRefusesSupersededBoot,
        VoteFloorIsObeyed,
        VoteIsSpent,
        TokenStoreIsNotRolledBack,
        CancellationNeedsOriginalFile,
        ProofNeedsUnchangedFile,
        RetiredPartnerAnswersNoMark,
    ] {
        let checker = build_model(Some(rule)).checker().finish_when(HasDiscoveries::AnyFailures);
        let path = checker.spawn_bfs().join().discovery(SAFETY);
        let path = path.unwrap_or_else(|| panic!("the model is safe without {rule:?}"));
        println!("without {rule:?}: {:?}", path.into_actions());
    }
}
