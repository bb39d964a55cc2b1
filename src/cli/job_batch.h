#pragma once

#include "cli/command.h"

namespace steadydisk {

// Shows the batch's progress until its jobs have ended, also while no manager leads.
Result<proto::JobBatch> wait_for_batch(const CommandContext& context, uint64_t batch_id);

// Fails if one of the batch's jobs has failed.
Result<> print_finished_batch(const CommandContext& context, const proto::JobBatch& batch);

void print_warnings(const proto::JobBatch& batch);

}  // namespace steadydisk
