#pragma once

#include "base/random.h"
#include "base/version.h"
#include "io/event_loop.h"
#include "io/network.h"

namespace steadydisk {

// What a process may observe of its environment. The referents outlive every component.
struct Runtime {
  EventLoop& loop;
  Network& network;
  Random& random;
  VersionState& versions;
};

}  // namespace steadydisk
