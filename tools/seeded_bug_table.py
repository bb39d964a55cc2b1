"""The bugs that seeded_bugs.py inserts. A bug has several edits if several guards prevent it."""

from typing import NamedTuple


class Edit(NamedTuple):
    path: str  # Relative to src/.
    search: str  # Must occur exactly once in the file.
    replacement: str


class UnitTest(NamedTuple):
    program: str
    name: str


def disable_condition(path: str, condition: str) -> Edit:
    """Keeps the text of `condition`, so that no variable becomes unused."""
    return Edit(path, condition, f"(false && ({condition}))")


ADOPTION = "replication/spare/adoption.cc"
HEDGE_FLOOR = "replication/spare/hedge_floor.cc"
HEDGER = "replication/spare/hedger.cc"
RESTART_CHECK = "replication/recovery/restart_check.cc"
RESTART_POLICY = "replication/recovery/restart_policy.cc"
SPARE = "replication/spare/spare.cc"

SEEDED_BUGS: dict[str, list[Edit]] = {
    "acknowledge_one_copy": [
        Edit("replication/consensus/primary.cc",
             "return log.get_head().membership.has_quorum(",
             "return log.get_durable_index() >= index || log.get_head().membership.has_quorum("),
    ],
    "faulty_copy_counts": [
        Edit("manager/state/group_health.cc", "return {MemberCondition::kFaulty, report};", ""),
    ],
    "unverified_move": [
        Edit("manager/repair/group_reconciler.cc",
             "return is_connected;", "return is_connected || health.has_primary();"),
    ],
    "clone_space_overestimated": [
        Edit("manager/tasks/clone_space.cc", "if (static_cast<double>(clone_count) <= max_count) {",
             "if (static_cast<double>(100 * clone_count) <= max_count) {"),
    ],
    "eviction_with_free_space": [
        Edit("manager/repair/copy_evictor.cc", "return node.statistics.is_full() ? 1 : 0;",
             "return 1;"),
        Edit("manager/repair/copy_evictor.cc", "if (has_whole_margin(node) ||",
             "if ((false && has_whole_margin(node)) ||"),
    ],
    "trim_drops_earlier_partial_write": [
        Edit("gateway/group/group_write.cc", "  if (!range_.is_aligned()) {\n",
             """  if (!range_.is_aligned() && !is_zeroing_ &&
      std::ranges::any_of(group_.writes, [&](const GroupWrite* later) {
        return later->is_zeroing_ && later->arrival_index_ > arrival_index_ &&
               later->range_.get_first_byte() <= range_.get_first_byte() &&
               range_.get_end_byte() <= later->range_.get_end_byte();
      })) {
    state_ = State::kSequenced;
    group_.commit_mutation({}, [this](auto& outcome) { on_done_(outcome.result); }, false);
    return;
  }
  if (!range_.is_aligned()) {
"""),
    ],
    "skip_flush": [
        Edit("store/persistence/store_device.cc", "(buffers), Device::Durability::kDurable",
             "(buffers), Device::Durability::kVolatile"),
    ],
    "skip_shared_flush": [
        Edit("store/persistence/store_device.cc",
             "flush_writes(std::move(finish_flush));", "finish_flush();"),
    ],
    "checkpoint_without_flush": [
        disable_condition("store/persistence/checkpointer.cc",
                          "superblock_.journal_start < flush_position_"),
    ],
    "checkpoint_before_write_back": [
        Edit("store/persistence/journal.cc", "write_back_positions_.insert(batch.position);", ""),
    ],
    "read_before_write_back": [
        Edit("store/persistence/data_area.cc",
             "unwritten_blocks_[slot] = buffer.get_slice(offset, kBlockSize);", ""),
    ],
    "reuse_slot_during_write_back": [
        Edit("store/persistence/data_area.cc", "++pins_[slot].operation_count;", ""),
        Edit("store/persistence/data_area.cc", "unpin_slot(slot);", ""),
    ],
    "skip_inline_replay": [
        Edit("store/recovery.cc", "inline_replay_.take_writes();", "{};"),
    ],
    "inline_replay_overwrites_entry": [
        Edit("store/persistence/inline_replay.cc", "blocks_.erase(slot);", ""),
    ],
    "inline_replay_overwrites_merge": [
        Edit("store/persistence/inline_replay.cc",
             "blocks_.erase(merged.version.slot);", "(void)merged;"),
    ],
    "skip_recovery_flush": [
        Edit("store/recovery.cc", "core_->device.flush_writes(", "core_->device.defer_callback("),
    ],
    "acknowledge_before_durable": [
        Edit("replication/consensus/backup.cc",
             "acknowledged_index_ = std::min(match_index_, context_.log.get_durable_index());",
             "acknowledged_index_ = match_index_;"),
    ],
    "read_ignores_watermark": [
        Edit("replication/read_server.cc",
             "if (!log.contains_position(watermark)) {",
             "if (!log.contains_position(watermark)) {"
             " return read_as_of(channel, request, log.get_applied_index());"),
    ],
    "changes_ignore_gaps": [
        Edit("replication/change_query.cc",
             "if (gaps.intersects(", "if (false && gaps.intersects("),
    ],
    "read_before_apply": [
        disable_condition("replication/read_server.cc", "required_index != 0"),
    ],
    "no_write_fence": [
        disable_condition("replication/replica.cc",
                          "std::holds_alternative<Mutation>(request.operation)"),
        Edit("replication/consensus/primary.cc",
             "attachment != log.get_head().fence.attachment",
             "attachment > log.get_head().fence.attachment"),
    ],
    "no_read_fence": [
        disable_condition("replication/read_server.cc",
                          "head.fence.attachment > request.attachment"),
    ],
    "read_without_confirmation": [
        Edit("gateway/group/group_read.cc",
             "(!is_snapshot() && !is_confirmed())",
             "false"),
    ],
    "no_epoch_stamp": [
        Edit("gateway/group/group_client.cc",
             "mutation.snapshot_epoch = *owner_.snapshot_clock;", ""),
    ],
    "reuse_slot_during_read": [
        Edit("store/persistence/data_area.cc",
             "++pins_[read->versions[block].slot].operation_count;", ""),
        Edit("store/persistence/data_area.cc", "unpin_slot(read->versions[block].slot);", ""),
    ],
    "reuse_snapshot_slot": [
        Edit("group/group_state.cc",
             "snapshots.back().index < index)",
             "snapshots.back().index <= index)"),
    ],
    "vote_with_old_disk": [
        Edit(RESTART_POLICY, "RestartFloors floors = inputs.floors;",
             "RestartFloors floors{LogPosition{}, LogPosition{}, inputs.floors.vote_floor};"),
    ],
    "corrupt_entry_counts_as_torn": [
        Edit("store/recovery.cc", "torn_write_detector_->is_torn(id, entry.position)", "id != 0"),
    ],
    "substitute_is_readable": [
        Edit("replication/member/suspended_tail.cc",
             "  return entry;",
             "mutation.uncorrectable_mask = 0; mutation.doubt = {}; return entry;"),
    ],
    "lost_voter_ends_doubt": [
        Edit("replication/transfer/repair_retrier.cc",
             "have_silent_voters_answered(*doubt)", "true"),
    ],
    "resend_duplicates_substitute": [
        Edit("group/group_state.cc", "*mutation.doubt, mutation.sequence}", "*mutation.doubt, 0}"),
    ],
    "no_doubt_notice": [
        disable_condition("replication/consensus/resend_rules.cc", "!head.fence.revert_epoch"),
    ],
    "substitute_counts_as_copy": [
        disable_condition("replication/consensus/backup.cc", "*index <= previous.index"),
    ],
    "doubt_expires_with_term_history": [
        disable_condition("group/group_state.cc", "!find_term(write.position.index)"),
    ],
    "vote_for_worse_log": [
        disable_condition("replication/replica.cc", "last_position > request.last_position"),
        Edit("replication/consensus/candidate.cc",
             "std::max(reply.last_position, reply.vote_floor)",
             "reply.vote_floor"),
    ],
    "serve_block_from_gap": [
        disable_condition("replication/read_server.cc", "!gaps.empty()"),
    ],
    "forget_gap": [
        Edit("replication/member/replica_log.cc",
             "metadata.gaps.insert({get_applied_index() + 1, state.head.position.index + 1});",
             ""),
    ],
    "apply_duplicate_write": [
        disable_condition("replication/consensus/primary.cc",
                          "log.get_head().contains_mutation(mutation.sequence)"),
    ],
    "skip_checksum": [
        Edit("store/persistence/data_area.cc",
             "compute_checksum(bytes) == versions[block].checksum",
             "!bytes.empty()"),
        Edit("gateway/group/group_read.cc",
             "reply.checksums == compute_block_checksums(reply.data)",
             "true"),
    ],
    "delete_retired_copy_early": [
        Edit("manager/repair/group_reconciler.cc",
             "if (health.is_complete()) {",
             "if (health.membership_version == 2 * group.record.generation()) {"
             " delete_retired_members(group); } if (health.is_complete()) {"),
    ],
    "clone_reads_uncopied_as_holes": [
        disable_condition("replication/transfer/base_copier.cc",
                          "context.stored.get_oldest_version_index({block, 1}, as_of_index) == 0"),
    ],
    "clone_copies_replaced_versions": [
        Edit("store/versions/version_map.cc",
             "extent.resolve_block(run.first, *as_of_index_).index == index",
             "extent.resolve_block(run.first, *as_of_index_).index >= index"),
    ],
    "standby_reads_without_barrier": [
        Edit("gateway/export/request_queue.cc",
             "request->barrier_round = standby_->barrier_round + 1;", ""),
    ],
    "renewal_ignores_other_writer": [
        Edit("gateway/group/group_client.cc", "stream_.submit(fence,",
             "stream_.set_attachment(fence.attachment); stream_.submit(fence,"),
    ],
    "resize_reuses_old_grant": [
        Edit("manager/state/attachment_state.cc",
             "change_attachment(state, volume, attachment_event::StartRenewal{});", ""),
    ],
    "resize_grows_snapshots": [
        Edit("manager/registry/assignment_stream.cc",
             "= make_snapshot_export(snapshot);",
             "= make_snapshot_export(snapshot); "
             "assignment.mutable_snapshots()->rbegin()->set_size_bytes(record.size_bytes());"),
    ],
    "revert_skips_last_writes": [
        Edit("replication/transfer/reverter.cc",
             ".base_index = *snapshot_index,", ".base_index = *snapshot_index + 2,"),
    ],
    "attach_during_revert": [
        disable_condition("manager/state/volume_guards.h", "record.has_revert()"),
    ],
    "join_keeps_separate_clocks": [
        disable_condition("gateway/export/export_table.cc",
                          "entry.snapshot_clock_id != assignment.consistency_group_id()"),
    ],
    "stale_partial_block": [
        Edit("gateway/group/group_write.cc",
             "group_.partial_blocks.erase_blocks(entry_blocks_);", ""),
    ],
    "coalesced_write_overtakes": [
        Edit("gateway/group/group_write.cc", "write.blocker_count_ > member_count",
             "member_count < 0"),
    ],
    "prefetch_of_locked_block": [
        Edit("gateway/group/group_write.cc",
             "count_writes({range_.blocks.get_end() - 1, 1}) == 0",
             "range_.blocks.count > 1"),
    ],
    "leak_deleted_slots": [
        Edit("store/reclaimer.cc", "journal_.release_slots(std::move(slots));", ""),
    ],
    "free_slot_before_record_is_durable": [
        Edit("store/persistence/journal.cc",
             "const Buffer record =",
             "data_area_.free_slots(std::exchange(batch.released_slots, {}));"
             " const Buffer record ="),
    ],
    "fill_skips_corrupt_version": [
        Edit("replication/transfer/version_transfer.cc",
             "reply.batch.append_placeholders(reply.corrupt_versions);", ""),
    ],
    "silent_copy_counts_as_lost": [
        Edit("replication/transfer/repair_retrier.cc",
             "has_asked_all && !answers_.may_have_intact_copy",
             "has_asked_all"),
    ],
    "revert_zeroes_lost_block": [
        Edit("replication/transfer/reverter.cc",
             "mutation.uncorrectable_mask |= uint32_t{1} << offset;",
             ""),
    ],
    "unreadable_journal_block_is_fatal": [
        Edit("store/persistence/journal_loader.cc",
             "kMaxConsecutiveUnreadableCount = 32;", "kMaxConsecutiveUnreadableCount = 0;"),
    ],
    "standby_ignores_watch_gap": [
        Edit("catalog/catalog_mirror.cc",
             "update->revision != revision_ + update->transaction_count", "false"),
    ],
    "fence_waits_for_state_file": [
        Edit("gateway/control/gateway_controller.cc", "exports_.advance_attachments(",
             "!state_file_.get_save_error() && !state_file_.is_saving() && "
             "exports_.advance_attachments("),
    ],
    "leader_never_resigns": [
        Edit("manager/manager.cc", "standby_name == nullptr", "true"),
    ],
    "no_snapshot_limit": [
        disable_condition("manager/tasks/growth_checks.cc",
                          "volume.snapshots.size() >= limits.snapshots_per_volume"),
    ],
    "wide_trim_ignores_gaps": [
        Edit("replication/consensus/redundant_trim.cc",
             "context.get_metadata().gaps.empty() &&", ""),
    ],
    "wide_trim_ignores_tail": [
        disable_condition("replication/consensus/redundant_trim.cc",
                          "write->kind == Mutation::Kind::kWrite"),
    ],
    "redundant_trim_ignores_gaps": [
        Edit("replication/consensus/redundant_trim.cc", "(gaps.empty() ||", "(true ||"),
    ],
    "redundant_trim_ignores_origin": [
        Edit("replication/consensus/redundant_trim.cc",
             "list_uncopied_blocks(context, blocks, applied_index).empty()", "true"),
    ],
    "redundant_trim_ignores_tail": [
        disable_condition("replication/consensus/redundant_trim.cc",
                          "other->blocks.overlaps(mutation.blocks)"),
    ],
    "unconditional_opening_fence": [
        Edit("replication/replica.cc", "|| has_other_writer_intervened",
             "|| (false && has_other_writer_intervened)"),
    ],
    "secure_without_spare": [
        Edit(HEDGER, "std::min({spare_durable_index_, voter_durable_index,",
             "std::min({voter_durable_index,"),
    ],
    "secure_without_durable_voter": [
        Edit(HEDGER, "std::max(local_durable_index_, backup_durable_index_)", "hedged_index_"),
    ],
    "secure_without_receipt": [
        Edit(HEDGER, "voter_durable_index, backup_received_index_}", "voter_durable_index}"),
    ],
    "spare_acknowledges_from_memory": [
        Edit(SPARE, "reply.index = position.index;",
             "reply.index = position.index; node_.transport.send_reply(channel, reply);"),
    ],
    "spare_lacks_predecessors": [
        Edit(SPARE, "release_entries(request.commit_position,",
             "release_entries(request.previous,"),
    ],
    "spare_releases_uncommitted_entries": [
        Edit(SPARE, "release_entries(reply.release_position,",
             "release_entries(reply.last_position,"),
    ],
    "spare_ignores_seal": [
        disable_condition(SPARE, "request.term < get_promised_term()"),
        Edit(SPARE, ".term = get_promised_term(),", ".term = request.term,"),
    ],
    "spare_offers_nothing": [Edit(SPARE, "is_sealed_ = true;", "")],
    "old_spare_vouches": [
        Edit(HEDGE_FLOOR, "seal_ && seal_->integrity == SpareIntegrity::kIntact", "seal_"),
    ],
    "read_ignores_secured_position": [
        Edit("replication/read_server.cc", "request.secured_position <= request.header.watermark",
             "true"),
    ],
    "control_operation_is_secured": [
        Edit("replication/consensus/primary.cc", "    if (!waiter.is_mutation) {\n      continue;",
             "    if (false) {\n      continue;"),
    ],
    "receipt_before_durable_membership": [
        Edit("replication/consensus/backup.cc", "context_.log.is_membership_durable()", "true"),
    ],
    "receipt_before_durable_promise": [
        Edit("replication/consensus/backup.cc",
             "context_.is_promise_recoverable(request.header.sender)", "true"),
    ],
    "restart_ignores_reserved_term": [
        Edit("replication/recovery/restart_check.h", "= context_.promises.get_reserved_term()",
             "= 0"),
    ],
    "reservation_ends_with_one_answer": [
        Edit(RESTART_CHECK, "all_of(witnesses_", "any_of(witnesses_"),
    ],
    "hedge_floor_ignores_reserved_term": [
        Edit(HEDGE_FLOOR, "promises.get_reserved_term()", "promises.get_promised_term()"),
    ],
    "restart_probe_keeps_receipts": [
        Edit("replication/consensus/primary.cc", "hedger_.discard_backup_replies();", ""),
    ],
    "no_hedge_floor": [Edit(HEDGE_FLOOR, "get_spare().id == 0", "true")],
    "hedge_floor_ignores_hedged_positions": [
        Edit(HEDGE_FLOOR, "lower_floor(hedged_position);", "lower_floor({});"),
    ],
    "hedge_floor_ends_at_joint_membership": [
        Edit(HEDGE_FLOOR, "!answer.membership.is_joint()", "true"),
    ],
    "hedge_floor_ends_at_worse_log": [
        Edit(HEDGE_FLOOR, "answer.last_position > stored_position_", "stored_position_.index > 0"),
    ],
    "old_disk_reports_hedged_position": [
        Edit(RESTART_CHECK, "if (collect_inputs().store.is_intact())", "if (true)"),
    ],
    "old_disk_loses_hedged_position": [
        Edit(RESTART_CHECK, "metadata.hedged_position = hedged_position.value_or(LogPosition{});",
             "(void)hedged_position;"),
    ],
    "adoption_ignores_predecessor_term": [
        Edit(ADOPTION, "log.contains_position(offer.previous)",
             "offer.previous.index <= log.get_last_index()"),
    ],
    "adoption_replaces_newer_log": [
        Edit(ADOPTION, "offer.last_position > log.get_last_position()", "true"),
    ],
    "doubt_omits_spare": [
        disable_condition(RESTART_POLICY, "inputs.spare.may_hold_next_entry"),
    ],
    "awaited_spare_learns_commit": [
        disable_condition(
            "replication/replica.cc",
            "contains_member(context_.list_awaited_spares(), query.header.sender.id)"),
    ],
    "spare_deleted_before_final_membership": [
        Edit("manager/repair/group_reconciler.cc",
             "if (!health.has_applied_generation(record.generation())) {", "if (false) {"),
    ],
    "awaited_spare_deleted": [
        Edit("manager/repair/group_reconciler.cc",
             "!record.retired_spares().empty() && !is_repair_pending(health)",
             "!record.retired_spares().empty()"),
    ],
    "awaited_spare_gets_no_answer": [
        Edit("replication/replica.cc", "reply.release_position = {};", "return;"),
    ],
    "hedge_floor_awaits_incoming_voter": [
        disable_condition(HEDGE_FLOOR, "membership_.is_joint()"),
    ],
    "membership_names_uncreated_spare": [
        disable_condition("manager/repair/group_reconciler.cc",
                          "group.spare_report == SpareReport::kNone"),
    ],
    "substitute_without_previous_data": [
        disable_condition("replication/transfer/tail_restorer.cc", "!are_silent_members_lost_"),
    ],
    "substitute_without_repair": [
        Edit("replication/transfer/tail_restorer.cc",
             "step_index >= corrupt_versions.size() * source_count", "true"),
    ],
}

# Bugs whose interleaving the simulator rarely reaches, with the unit test that must fail instead.
UNIT_TESTS: dict[str, UnitTest] = {
    "unconditional_opening_fence": UnitTest(
        "sim_scenarios_test",
        "GatewayRestartTest.DelayedFenceOfADeadProcessNeverFencesItsSuccessor"),
    "spare_ignores_seal": UnitTest(
        "replication_test", "SpareTest.SealStopsAPrimaryThatCountsAForgottenConfirmation"),
    "old_spare_vouches": UnitTest(
        "sim_scenarios_test", "SpareScenarioTest.OldSpareLetsNoVoterElectWithoutTheMissingPrimary"),
    "receipt_before_durable_membership": UnitTest(
        "replication_test", "SpareTest.BackupConfirmsNothingBeforeItsMembershipIsDurable"),
    "receipt_before_durable_promise": UnitTest(
        "replication_test", "SpareTest.BackupConfirmsNothingBeforeItsPromiseIsDurable"),
    "reservation_ends_with_one_answer": UnitTest(
        "replication_test",
        "ReservedTermWithoutSpareTest.AnswerOfTheOldPrimaryAloneDoesNotEndTheReservation"),
    "hedge_floor_ignores_reserved_term": UnitTest(
        "replication_test", "*.MemberDoesNotFollowTheOldPrimaryWithoutTheWitnessAndTheSpare/*"),
    "restart_probe_keeps_receipts": UnitTest(
        "replication_test", "SpareTest.RestartProbeDiscardsTheConfirmation"),
    "hedge_floor_ignores_hedged_positions": UnitTest(
        "replication_test", "SpareTest.VotersKeepTheWriteWhenTheSpareIsMissingAfterAPowerLoss"),
    "hedge_floor_ends_at_joint_membership": UnitTest(
        "sim_scenarios_test", "SpareScenarioTest.VoterWithAnOldDiskRecordsTheSecuredWriteAgain"),
    "hedge_floor_ends_at_worse_log": UnitTest(
        "replication_test", "SpareTest.JointConfigurationOfADeposedPrimaryGivesNoHedgeFloor"),
    "hedge_floor_awaits_incoming_voter": UnitTest(
        "replication_test", "SpareTest.JointConfigurationRestartsWithoutItsSpareAndIncomingVoter"),
    "old_disk_reports_hedged_position": UnitTest(
        "replication_test", "SpareTest.SpareSuppliesTheWriteWhenItsVoterIsRolledBack"),
    "old_disk_loses_hedged_position": UnitTest(
        "sim_scenarios_test", "SpareScenarioTest.VoterWithAnOldDiskRecordsTheSecuredWriteAgain"),
    "adoption_ignores_predecessor_term": UnitTest(
        "replication_test", "SpareTest.OfferIsIgnoredIfItsPredecessorHasAnotherTerm"),
    "adoption_replaces_newer_log": UnitTest(
        "replication_test", "SpareTest.DelayedOfferRemovesNoEntryOfANewerTerm"),
    "doubt_omits_spare": UnitTest("sim_scenarios_test", "*DoubtfulSecuredWriteTest*"),
    "awaited_spare_learns_commit": UnitTest("sim_scenarios_test", "*DoubtfulSecuredWriteTest*"),
    "awaited_spare_deleted": UnitTest("sim_scenarios_test", "*DoubtfulSecuredWriteTest*"),
    "awaited_spare_gets_no_answer": UnitTest(
        "sim_scenarios_test",
        "SpareScenarioTest.VoterAdoptsTheSecuredWriteThatFollowsItsDoubtfulWrite"),
    "spare_deleted_before_final_membership": UnitTest(
        "sim_scenarios_test", "SpareScenarioTest.DrainedSpareKeepsItsWriteUntilTwoVotersHaveIt"),
    "substitute_without_previous_data": UnitTest(
        "replication_test", "UnfinalizedOverlappingDoubtTest.*"),
    "substitute_without_repair": UnitTest(
        "replication_test", "UnfinalizedRepairTest.RepairOfThePreviousDataLetsTheGroupServe"),
    "unreadable_journal_block_is_fatal": UnitTest(
        "store_test", "UnreadableJournalTest.UnusedBlocksAreSkippedAndThenRewritten"),
    "standby_ignores_watch_gap": UnitTest(
        "manager_test", "StandbyTest.NeverLeadsWithAMirrorWhoseWatchHadAGap"),
    "fence_waits_for_state_file": UnitTest(
        "sim_scenarios_test", "GatewayRestartTest.ServesWhileItsFileSystemIsFull"),
    "leader_never_resigns": UnitTest(
        "manager_test", "StandbyTest.LeaderResignsOnlyIfMoreDaemonsReachTheStandby"),
    "no_snapshot_limit": UnitTest(
        "manager_test", "GrowthLimitTest.VolumeAboveTheSnapshotLimitKeepsWorkingAndCanShrink"),
    "wide_trim_ignores_gaps": UnitTest(
        "replication_test", "WideTrimTest.WriteInAGapOfThePrimaryIsKept"),
    "wide_trim_ignores_tail": UnitTest("replication_test", "WideTrimTest.UnappliedWriteIsKept"),
    "redundant_trim_ignores_gaps": UnitTest(
        "replication_test", "RedundantTrimTest.WriteInAGapOfThePrimaryIsTrimmed"),
    "redundant_trim_ignores_origin": UnitTest(
        "replication_test", "CloneTrimTest.UncopiedBlockIsTrimmed"),
    "redundant_trim_ignores_tail": UnitTest(
        "replication_test", "RedundantTrimTest.UnappliedWriteIsTrimmed"),
    "corrupt_entry_counts_as_torn": UnitTest(
        "replication_test", "DoubtTest.CommittedWriteIsRepairedFromTheSilentVoter"),
    "substitute_is_readable": UnitTest(
        "replication_test", "DoubtTest.CommittedWriteIsRepairedFromTheSilentVoter"),
    "lost_voter_ends_doubt": UnitTest(
        "replication_test", "DoubtTest.LossOfTheSilentVoterNeverYieldsThePreviousData"),
    "resend_duplicates_substitute": UnitTest(
        "replication_test", "DoubtTest.ResentWriteIsNoDuplicateOfItsSubstituteUntilItIsStored"),
    "no_doubt_notice": UnitTest(
        "replication_test", "DoubtTest.MemberWithTheOriginalLearnsThatItsResendIsNoDuplicate"),
    "substitute_counts_as_copy": UnitTest(
        "replication_test", "DoubtTest.OriginalWriteDoesNotCommitWithASubstituteAsItsSecondCopy"),
    "doubt_expires_with_term_history": UnitTest(
        "replication_test", "DoubtTest.CommittedWriteOutlastsTheTermHistory"),
    "silent_copy_counts_as_lost": UnitTest(
        "sim_scenarios_test", "LostBlockTest.ReadWaitsForTheSilentCopyWhichThenRepairsEveryMember"),
    "revert_zeroes_lost_block": UnitTest(
        "sim_scenarios_test", "LostBlockTest.RevertWaitsForTheSilentCopyAndThenRestoresTheLoss"),
    "coalesced_write_overtakes": UnitTest(
        "gateway_test", "WriteTest.QueuedRunsOfWritesTakeEffectInOrder"),
    "join_keeps_separate_clocks": UnitTest(
        "gateway_test", "AttachmentTest.MergesAndSplitsSnapshotClocksWithoutClosingHandles"),
    "renewal_ignores_other_writer": UnitTest(
        "sim_scenarios_test",
        "VolumeScenarioTest.AbortAfterAnUnreportedPromotionEndsTheSourcesClients"),
    "changes_ignore_gaps": UnitTest(
        "sim_scenarios_test", "BackupTest.MemberWithAGapDoesNotAnswerAChangeQuery"),
    "skip_shared_flush": UnitTest(
        "store_test", "RecoveryTest.ScatteredBatchIsDurableAfterOneFlush"),
    "checkpoint_before_write_back": UnitTest(
        "store_test", "InlineDataTest.CheckpointWaitsForWriteBack"),
    "reuse_slot_during_write_back": UnitTest(
        "store_test", "InlineDataTest.SlotIsNotReusedDuringItsWriteBack"),
    "inline_replay_overwrites_merge": UnitTest(
        "store_test", "InlineDataTest.ReplayKeepsLaterMergeInTheSameSlots"),
    "free_slot_before_record_is_durable": UnitTest(
        "store_test", "RecoveryTest.ReplacedVersionSurvivesLossOfTheRecordThatReleasesIt"),
}
