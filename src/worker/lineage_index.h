#pragma once

#include <string>
#include <vector>

#include "repository/lineage.h"

// Shows without a listing which lineages a shard has:
//   index/SHARD-SLOT        A lineage's name. The slots of a shard are consecutive from zero.
//   lineages/LINEAGE/end    Its first slot. It follows the lineage's other keys in a listing.
// Release 0.3.0 ignores both. Like a tombstone, they stay after a lineage's last backup.
// Every function blocks.
namespace steadydisk::worker {

// Writes nothing if the lineage has an entry. In a bucket, a concurrent call can replace that
// entry, so each backup calls it before and after its transfer.
Result<> index_lineage(repository::ObjectStore& store, const std::string& name);
Result<bool> is_lineage_indexed(repository::ObjectStore& store, const std::string& name);

// As Lineage::load_lineages(), for a result of make_id_prefix(). Fails with kUnavailable if the
// listings of a shard omit an indexed lineage or end within one, or if any omit an indexed backup.
Result<std::vector<repository::Lineage>> load_indexed_lineages(
    repository::ObjectStore& store, const std::string& id_prefix,
    const repository::UnreadablePredicate& may_be_unreadable = {});

}  // namespace steadydisk::worker
