#pragma once

#include <string>

#include "csi/cluster_client.h"
#include "csi/volume_options.h"

// Publishes volumes to nodes. A node's id is the name of its gateway. A volume has one writer, so
// its second node is the destination of a migration.
namespace steadydisk::csi {

// Returns VOLUME:TOKEN, once the node's gateway serves it.
CallResult<std::string> publish_volume(ClusterClient cluster, const VolumeView& volume,
                                       const spec::ControllerPublishVolumeRequest& request);

// Returns once no request of the node can reach the volume. It never asks whether the node still
// uses it: the orchestrator calls this after the node has unstaged it, or has been given up.
// Fails with ABORTED if another call replaces the attachment meanwhile.
CallResult<> unpublish_volume(ClusterClient cluster,
                              const spec::ControllerUnpublishVolumeRequest& request);

}  // namespace steadydisk::csi
