#pragma once

#include "control/control.pb.h"

// Below cluster version 4, gateways recorded their NBD clients in a ledger instead of relying on
// ExportMarks. A state file and a GatewayRecord can still hold such records.
namespace steadydisk {

// Marks the plain name of each ended export in `clients`. The marks have no token and no id, so
// they refuse every export of that name until an operator confirms the end of its clients.
void add_ledger_marks(const google::protobuf::RepeatedPtrField<proto::ExportClient>& clients,
                      proto::ExportMarks& marks);

}  // namespace steadydisk
