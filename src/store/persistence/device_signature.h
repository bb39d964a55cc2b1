#pragma once

#include "store/persistence/store_device.h"

namespace steadydisk {

// Makes libblkid report the device as TYPE=iso9660 with LABEL=steadydisk, so that mkfs and similar
// tools do not take it for empty. No driver or checker writes to that type, and Linux cannot mount
// this instance. No release reads the signature's blocks, so it is independent of the version.
void write_device_signature(StoreDevice& device, Callback<> on_done);

}  // namespace steadydisk
