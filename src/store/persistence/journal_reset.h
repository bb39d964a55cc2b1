#pragma once

#include "store/persistence/journal_format.h"
#include "store/persistence/superblock.h"

namespace steadydisk {

// Durably fills `ring` with blocks that count as unwritten in the generation of `identity`.
// Recovery can tell an unwritten sector from a damaged one only if it starts out valid.
void reset_journal(StoreDevice& device, const BlockRing& ring, JournalIdentity identity,
                   Callback<> on_done);

}  // namespace steadydisk
