"""Verifies the Spin models in model/, and that each of their safety rules is necessary."""

import hashlib
import pathlib
import re
import subprocess

import pytest

MODEL_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "model"

SPARE = "log.pml WITH_SPARE UNTIL_LAST_ELECTION"
RESERVATION = "log.pml WITH_SPARE WITH_RESERVATION"

# A configuration is a model file and its preprocessor definitions.
CONFIGURATIONS = {
    "takeover": "log.pml MAX_TERM=3 MAX_INDEX=3",
    "four_terms": "log.pml MAX_TERM=4 MAX_INDEX=2",
    "tail_offers": "log.pml MAX_TERM=3 MAX_INDEX=2 WITH_TAIL_OFFERS",
    "replace_backup": "log.pml MAX_TERM=2 MAX_INDEX=3 REPLACED_MEMBER=2",
    "replace_primary": "log.pml MAX_TERM=3 MAX_INDEX=2 REPLACED_MEMBER=0",
    "fence": "log.pml MAX_TERM=2 MAX_INDEX=3 REPLACED_MEMBER=2 WITH_FENCE WITHOUT_WRITES",
    "old_disk": "log.pml MAX_TERM=3 MAX_INDEX=2 WITH_OLD_DISK",
    "old_disk_fence": "log.pml MAX_TERM=2 MAX_INDEX=2 WITH_OLD_DISK WITH_FENCE",
    "old_disk_replacement": (
        "log.pml MAX_TERM=2 MAX_INDEX=2 WITH_OLD_DISK REPLACED_MEMBER=2 WITHOUT_WRITES"
    ),
    "damaged_tail": "log.pml MAX_TERM=2 MAX_INDEX=3 WITH_DAMAGED_TAIL",
    "damaged_copies": "tails.pml MAX_FAULT_COUNT=3",
    "damaged_spare_copy": "tails.pml MAX_FAULT_COUNT=2 WITH_SPARE",
    "intact_successor": "tails.pml MAX_FAULT_COUNT=0 WITH_SPARE WITH_INTACT_SUCCESSOR",
    "intact_successor_version_4": (
        "tails.pml MAX_FAULT_COUNT=0 WITH_SPARE WITH_INTACT_SUCCESSOR WITH_VERSION_4"
    ),
    "previous_versions": "previous_versions.pml",
    "resend": "resend.pml MAX_INDEX=6",
    "gaps": "blocks.pml MAX_INDEX=4 BLOCK_COUNT=2 MAX_SKIP_COUNT=2",
    "deletion": "blocks.pml MAX_INDEX=3 BLOCK_COUNT=1 MAX_SKIP_COUNT=2 REPLACED_MEMBER=2",
    "term_drops": "blocks.pml MAX_INDEX=3 BLOCK_COUNT=1 MAX_SKIP_COUNT=3 WITH_TERM_DROPS",
    "unknown_term": "unknown_term.pml",
    "migration": "migration.pml",
    "attachment": "attachment.pml",
    "clone": "clone.pml MAX_GENERATION=4",
    "store_copy": "store_copy.pml",
    "former_disk": "former_disk.pml",
    "gateway_loops": "gateway_loops.pml MAX_INDEX=4",
    "cancellation": "cancellation.pml CONNECTION_LOOP_COUNT=1 WITHOUT_BARRIER",
    "cancellation_barrier": "cancellation.pml CONNECTION_LOOP_COUNT=2",
    "shard_marks": "shard_marks.pml",
    "spare": "log.pml WITH_SPARE MAX_TERM=2 MAX_INDEX=2",
    "spare_three_terms": f"{SPARE} MAX_TERM=3 MAX_INDEX=1",
    "spare_second_term": f"{SPARE} MAX_TERM=3 MAX_INDEX=2 HEDGED_TERM=2 MAX_RESTART_COUNT=1",
    "spare_in_primary_rack": f"{SPARE} MAX_TERM=2 MAX_INDEX=2 SPARE_RACK_VOTER=0",
    "spare_in_backup_rack": f"{SPARE} MAX_TERM=2 MAX_INDEX=2 SPARE_RACK_VOTER=1",
    "spare_change": f"{SPARE} MAX_TERM=2 MAX_INDEX=2 WITH_SPARE_CHANGE",
    "spare_deposed_joint": (
        f"{SPARE} MAX_TERM=3 MAX_INDEX=4 WITH_SPARE_CHANGE WITH_DEPOSED_JOINT HEDGED_TERM=2"
    ),
    "spare_upgrade": f"{SPARE} MAX_TERM=2 MAX_INDEX=3 WITH_SPARE_CHANGE WITHOUT_FIRST_SPARE",
    "spare_old_disk": f"{SPARE} MAX_TERM=2 MAX_INDEX=1 WITH_OLD_DISK",
    "reservation": f"{RESERVATION} MAX_TERM=2 MAX_INDEX=1 HEDGED_TERM=2",
    "reservation_unsynced_log": f"{RESERVATION} MAX_TERM=2 MAX_INDEX=2 MAX_RESTART_COUNT=1",
    "reservation_three_terms": (
        f"{SPARE} WITH_RESERVATION MAX_TERM=3 MAX_INDEX=1 HEDGED_TERM=2 MAX_RESTART_COUNT=1"
    ),
    "reservation_upgrade": (
        f"{RESERVATION} MAX_TERM=2 MAX_INDEX=1 HEDGED_TERM=2 UNRESERVED_MEMBER=1"
    ),
    "reservation_release": f"{RESERVATION} MAX_TERM=2 MAX_INDEX=1 HEDGED_TERM=2 RELEASING_MEMBER=1",
    "old_spare": f"{SPARE} MAX_TERM=2 MAX_INDEX=1 WITH_OLD_SPARE",
    "spare_damaged_tail": f"{SPARE} MAX_TERM=2 MAX_INDEX=1 WITH_DAMAGED_TAIL",
}

# A full search of these takes too long or too much memory, but a counterexample is found early.
COUNTEREXAMPLE_CONFIGURATIONS = CONFIGURATIONS | {
    "damaged_tail_three_terms": "log.pml MAX_TERM=3 MAX_INDEX=3 WITH_DAMAGED_TAIL",
    "reservation_old_disk": (
        f"{RESERVATION} MAX_TERM=2 MAX_INDEX=1 HEDGED_TERM=0 WITH_OLD_DISK MAX_RESTART_COUNT=1"
    ),
    "spare_fence": f"{SPARE} MAX_TERM=2 MAX_INDEX=2 WITH_FENCE",
    "spare_finished_change": (
        f"{SPARE} MAX_TERM=2 MAX_INDEX=3 WITH_SPARE_CHANGE MAX_RESTART_COUNT=1"
    ),
    "spare_inherited_change": (
        f"{SPARE} MAX_TERM=3 MAX_INDEX=2 WITH_SPARE_CHANGE WITHOUT_WRITES HEDGED_TERM=2"
    ),
    "spare_two_old_disks": f"{SPARE} MAX_TERM=2 MAX_INDEX=1 WITH_OLD_DISK WITH_OLD_SPARE",
    "spare_doubtful_write": (
        "log.pml WITH_SPARE MAX_TERM=2 MAX_INDEX=2 MAX_WRITE_INDEX=1 WITH_DAMAGED_TAIL"
    ),
    "spare_in_last_term": "log.pml WITH_SPARE MAX_TERM=2 MAX_INDEX=2 HEDGED_TERM=2",
    "spare_inherited_entry": (
        "log.pml WITH_SPARE MAX_TERM=3 MAX_INDEX=2 MAX_WRITE_INDEX=1 HEDGED_TERM=3"
    ),
}

# Each rule, and a configuration that must have a counterexample without it.
RULE_CONFIGURATIONS = {
    "COMMIT_NEEDS_QUORUM": "takeover",
    "COMMIT_NEEDS_OWN_TERM": "four_terms",
    "PRIMARY_COUNTS_ONLY_DURABLE_COPY": "takeover",
    "APPEND_RESPECTS_PROMISE": "takeover",
    "ONE_VOTE_PER_TERM": "takeover",
    "VOTE_COMPARES_LOGS": "takeover",
    "RESTART_ENDS_LEADERSHIP": "takeover",
    "WATERMARK_COMPARES_TERM": "takeover",
    "CHANGE_USES_JOINT": "replace_backup",
    "FINAL_AWAITS_JOINT_COMMIT": "replace_backup",
    "READ_NEEDS_SECOND_VOTER": "fence",
    "CONFIRM_CHECKS_FENCE": "fence",
    "CONFIRM_CHECKS_MEMBERSHIP": "fence",
    "READ_USES_COMMITTED_MEMBERSHIP": "fence",
    "RESTART_AWAITS_ALL_VOTERS": "old_disk",
    "RESTART_PROBES_TWICE": "old_disk",
    "RESTART_RAISES_TERM": "old_disk_replacement",
    "JOINT_ELECTION_CONFIRMS_VOTES": "old_disk_replacement",
    "RESTART_ADOPTS_TERM": "old_disk",
    "VOTE_RESPECTS_FLOOR": "old_disk",
    "CANDIDATE_RESPECTS_FLOOR": "old_disk",
    "CONFIRM_AWAITS_FLOOR": "old_disk_fence",
    "DAMAGE_SETS_FLOOR": "damaged_tail",
    "SUBSTITUTE_KEEPS_SUCCESSORS": "damaged_tail",
    "ORIGINAL_REPLACES_SUBSTITUTE": "damaged_tail",
    "SUBSTITUTE_IS_NO_DUPLICATE": "damaged_tail",
    "UNDO_AWAITS_SILENT_VOTER": "damaged_tail",
    "PRIMARY_LOGS_DOUBT_NOTICE": "damaged_tail_three_terms",
    "FLOOR_COVERS_OTHER_FLOORS": "damaged_copies",
    "FLOOR_AWAITS_OTHER_FLOORS": "damaged_copies",
    "OLD_DISK_COVERS_OTHER_FLOORS": "damaged_copies",
    "DOUBT_NAMES_POSSIBLE_HOLDERS": "damaged_copies",
    "DAMAGE_PREVENTS_DENIAL": "damaged_copies",
    "OLD_DISK_PREVENTS_DENIAL": "damaged_copies",
    "INSTALL_KEEPS_OWN_EVIDENCE": "damaged_copies",
    "UNDO_NEEDS_DENIALS": "damaged_copies",
    "PARTIAL_COPY_NEEDS_SECOND_HOLDER": "damaged_copies",
    "PARTIAL_COPY_NEEDS_HEDGED_POSITION": "damaged_spare_copy",
    "SPARE_IS_A_SECOND_COPY": "damaged_spare_copy",
    "DOUBT_OMITS_FIRST_COPY": "damaged_spare_copy",
    "INSTALL_KEEPS_OWN_DOUBT": "damaged_spare_copy",
    "OWN_COPY_DELAYS_ANSWER": "intact_successor",
    "INSTALL_SUBSTITUTES_DOUBTFUL_ENTRY": "damaged_spare_copy",
    "INSTALL_KEEPS_SUCCESSORS": "damaged_copies",
    "OWN_COPY_AWAITS_OTHER_DOUBTS": "intact_successor_version_4",
    "DOUBT_RETAINS_PREVIOUS_VERSION": "previous_versions",
    "UNDO_READS_NAMED_INDEX": "previous_versions",
    "RELEASE_AWAITS_UNDO": "previous_versions",
    "RELEASE_AWAITS_FILL": "previous_versions",
    "TORN_COPY_IS_DENIED": "damaged_spare_copy",
    "REWRITE_COMPARES_BYTES": "resend",
    "CORRUPT_RESEND_IS_REFUSED": "resend",
    "REWRITE_NEEDS_COVERING_WATERMARK": "resend",
    "WATERMARK_REPLACES_ONLY_CORRUPT_BLOCK": "resend",
    "WATERMARK_COVERS_EMPTY_MUTATIONS": "resend",
    "SECURING_NEEDS_SPARE": "spare",
    "SECURING_NEEDS_DURABLE_VOTER": "spare",
    "SECURING_NEEDS_BACKUP_RECEIPT": "spare",
    "SECURING_NEEDS_HEDGED_POSITION": "spare",
    "SECURING_NEEDS_TWO_RACKS": "spare_in_backup_rack",
    "RECEIPT_RESPECTS_PROMISE": "spare",
    "SPARE_STORES_PREDECESSORS": "spare",
    "SPARE_RESPECTS_PROMISE": "spare",
    "RELEASE_AWAITS_COMMIT": "spare",
    "ADOPTION_MATCHES_PREDECESSOR": "spare_in_last_term",
    "ADOPTION_KEEPS_NEWER_LOG": "spare",
    "READ_NAMES_SECURED_POSITION": "spare",
    "RESTART_NEEDS_HEDGE_FLOOR": "spare",
    "RESTART_SEALS_SPARE": "spare",
    "LATER_COMMIT_GIVES_NO_FLOOR": "spare_second_term",
    "JOINT_WAIVER_NEEDS_BETTER_LOG": "spare_deposed_joint",
    "HEDGE_FLOOR_AWAITS_ALL_VOTERS": "spare",
    "PROBE_DISCARDS_RECEIPTS": "spare",
    "RECEIPT_NEEDS_DURABLE_PROMISE": "spare_three_terms",
    "RESTART_IGNORES_OLD_PRIMARY": "spare_three_terms",
    "SECURING_NEEDS_OWN_TERM": "spare_inherited_entry",
    "WAIVER_NEEDS_FINAL_MEMBERSHIP": "spare_change",
    "FINAL_AWAITS_SECURED_ENTRIES": "spare_finished_change",
    "INHERITED_JOINT_IS_NOT_HEDGED": "spare_inherited_change",
    "RECEIPT_NEEDS_DURABLE_MEMBERSHIP": "spare_upgrade",
    "FENCE_AWAITS_COMMIT": "spare_fence",
    "OLD_DISK_ASKS_FOR_FLOORS": "spare_old_disk",
    "OLD_DISK_REPORTS_FLOOR": "spare_old_disk",
    "OLD_DISK_RESTORES_HEDGED_POSITION": "spare_old_disk",
    "OLD_SPARE_NEVER_VOUCHES": "old_spare",
    "TWO_OLD_DISKS_GIVE_NO_FLOOR": "spare_two_old_disks",
    "REPORT_COVERS_SUSPENDED_ENTRIES": "spare_damaged_tail",
    "UNDO_AWAITS_SPARE": "spare_doubtful_write",
    "RELEASED_ENTRY_IS_NOT_LACKING": "spare_doubtful_write",
    "PROMISE_NEEDS_RESERVATION": "reservation_upgrade",
    "RESTART_ADOPTS_RESERVED_TERM": "reservation",
    "RESERVATION_AWAITS_ALL_VOTERS": "reservation",
    "WITNESS_CAN_VOTE": "reservation",
    "ANSWER_REPORTS_RESERVED_TERM": "reservation_old_disk",
    "HEDGE_FLOOR_COVERS_RESERVED_TERM": "reservation_three_terms",
    "RELEASE_AWAITS_RESTART_CHECK": "reservation_release",
    "SKIP_AWAITS_COMMIT": "gaps",
    "SKIP_APPLIES_DURABLE_ENTRIES": "gaps",
    "READ_CHECKS_GAPS": "gaps",
    "READ_AWAITS_APPLY": "gaps",
    "SOURCE_HAS_APPLIED": "gaps",
    "SOURCE_HAS_NO_GAP": "deletion",
    "GAP_CLOSE_AWAITS_SOURCE_INDEX": "gaps",
    "FILL_KEEPS_NEWER_VERSION": "gaps",
    "DELETE_AWAITS_COMPLETE_VOTERS": "deletion",
    "DELETE_AWAITS_FINAL_APPLY": "deletion",
    "TERM_DROP_NEEDS_OWN_COPY": "term_drops",
    "TERM_DROP_NEEDS_PEER_COPY": "term_drops",
    "TERM_DROP_AWAITS_PEER_APPLY": "term_drops",
    "INSTALL_COMPARES_TERMS": "unknown_term",
    "UNKNOWN_TERM_BECOMES_GAP": "unknown_term",
    "UNVERIFIED_MEMBER_NEVER_FILLS": "unknown_term",
    "SOURCE_HAS_KNOWN_TERM": "unknown_term",
    "FILL_COMPARES_TERMS": "unknown_term",
    "MUTATION_CHECKS_FENCE": "migration",
    "PROMOTION_FENCES_ALL_GROUPS": "migration",
    "RENEWAL_IS_CONDITIONAL": "migration",
    "RENEWAL_EXCEEDS_STANDBY_GRANT": "migration",
    "ABORT_AWAITS_RENEWAL": "migration",
    "FINISH_AWAITS_FENCE": "migration",
    "STANDBY_READ_COMMITS_BARRIER": "migration",
    "DISPLACEMENT_MAKES_ABORT_LATE": "migration",
    "DETACH_MAKES_OUTCOME_UNKNOWN": "migration",
    "OPENING_FENCE_IS_CONDITIONAL": "attachment",
    "OPENING_READS_COMMITTED_FENCE": "attachment",
    "OPENING_READS_ALL_GROUPS_FIRST": "attachment",
    "MUTATION_STAYS_IN_ONE_STREAM": "gateway_loops",
    "STREAM_DRAINS_BEFORE_MOVE": "gateway_loops",
    "REMOTE_READ_CARRIES_WATERMARK": "gateway_loops",
    "REMOTE_COMMIT_RAISES_WATERMARK": "gateway_loops",
    "REMOTE_READ_RAISES_WATERMARK": "gateway_loops",
    "WRITER_AWAITS_CANCELLATION": "cancellation_barrier",
    "BARRIER_AWAITS_EVERY_OWNER": "cancellation_barrier",
    "BARRIER_COVERS_EVERY_CLOSED_CONNECTION": "cancellation_barrier",
    "CANCELLATION_FOLLOWS_WRITES": "cancellation_barrier",
    "REPORT_NEEDS_DURABLE_COPY": "clone",
    "END_AWAITS_ALL_COPIES": "clone",
    "END_NAMES_GENERATION": "clone",
    "ORIGIN_AWAITS_END": "clone",
    "MISSING_BASE_BECOMES_GAP": "clone",
    "BASE_SORTS_BELOW_WRITES": "clone",
    "READ_LISTS_UNCOPIED_BLOCKS": "clone",
    "MANAGER_REFUSES_COPY": "store_copy",
    "COPY_STARTS_NO_MEMBER": "store_copy",
    "STORE_NAMES_ONLY_ADMITTED_FILE": "store_copy",
    "CONFIRMED_COPY_IS_CURRENT": "store_copy",
    "CONFIRMED_ORIGINAL_HAS_STOPPED": "store_copy",
    "ROLLED_BACK_VOTER_AWAITS_RECORD": "former_disk",
    "SUPERSEDED_VOTER_IS_ROLLED_BACK": "former_disk",
    "ANSWERS_FOLLOW_ROLLBACK_RECORD": "former_disk",
    "ROLLBACK_DROPS_INHERITED_FORMER_DISKS": "former_disk",
    "NODE_KEEPS_ONLY_VERIFIED_LIST": "former_disk",
    "LEADER_MERGES_LIST_OF_NODE": "former_disk",
    "EACH_SHARD_HAS_ITS_MARK": "shard_marks",
    "VERDICT_PRECEDES_START_COUNT": "shard_marks",
    "DEVICE_FAILURE_STOPS_EACH_STORE": "shard_marks",
}

PROPERTY_VIOLATION = re.compile(
    r"assertion violated "
    r"(committed_entries_survive|one_primary_per_term|two_copies|no_stale_read|logs_match"
    r"|answered_write_is_final|closed_writer_is_ordered"
    r"|writers_do_not_interleave|fenced_writer_is_silent|successor_is_not_fenced|one_writer"
    r"|writes_are_atomic|sole_copy_is_undone)\b"
)
# pan reports zero errors also when it reaches its memory or depth limit.
INCOMPLETE_SEARCH = re.compile("Search not completed|depth too small|MEMLIM|out of memory")


def run_search(configuration: str, output_directory: pathlib.Path, cache: pytest.Cache,
               optimization: str = "-O1") -> str:
    """Builds the verifier for `configuration` in `output_directory`, and returns its report.

    A search is deterministic, so its report is cached by the verifier's source and commands.
    """
    model_name, *definitions = configuration.split()
    for path in MODEL_DIRECTORY.glob("*.pml"):
        (output_directory / path.name).symlink_to(path)
    subprocess.run(["spin", *(f"-D{definition}" for definition in definitions), "-a", model_name],
                   cwd=output_directory, check=True)
    compile_command = ["gcc", optimization, "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=2048",
                       "-o", "pan", "pan.c"]
    search_command = ["./pan", "-n", "-m1000000"]
    inputs = [compile_command, search_command,
              *(path.read_bytes() for path in sorted(output_directory.glob("pan.*")))]
    cache_key = f"steadydisk/spin/{hashlib.sha256(repr(inputs).encode()).hexdigest()}"
    if (report := cache.get(cache_key, None)) is None:
        subprocess.run(compile_command, cwd=output_directory, check=True)
        report = subprocess.check_output(search_command, cwd=output_directory, text=True)
        if not INCOMPLETE_SEARCH.search(report) or PROPERTY_VIOLATION.search(report):
            cache.set(cache_key, report)
    print(report)
    return report


@pytest.mark.parametrize("name", CONFIGURATIONS)
def test_exhaustive_search_finds_no_violation(name, tmp_path, cache):
    report = run_search(CONFIGURATIONS[name], tmp_path, cache)
    assert "Full statespace search" in report
    assert "errors: 0\n" in report
    assert not INCOMPLETE_SEARCH.search(report)


@pytest.mark.parametrize("rule", RULE_CONFIGURATIONS)
def test_removed_rule_has_counterexample(rule, tmp_path, cache):
    configuration = COUNTEREXAMPLE_CONFIGURATIONS[RULE_CONFIGURATIONS[rule]]
    # Most of these searches end sooner than an optimizing compiler would.
    report = run_search(f"{configuration} REMOVED_RULE={rule}", tmp_path, cache, optimization="-O0")
    assert PROPERTY_VIOLATION.search(report)


def test_every_rule_has_a_configuration():
    source = "".join(path.read_text() for path in MODEL_DIRECTORY.glob("*.pml"))
    assert set(re.findall(r"(?:RULE|IS_REMOVED)\(([A-Z_]+)", source)) == set(RULE_CONFIGURATIONS)
