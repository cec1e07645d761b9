package dev.currant.cluster.deployment;

import dev.currant.server.config.Topology;
import java.nio.file.Path;
import java.util.Map;

/**
 * The outcome of adding, replacing or removing {@code node}.
 *
 * @param failuresByNodeId the other nodes that did not confirm the topology
 */
public record TopologyChange(
    Topology.Node node, Path settingsFile, Map<String, String> failuresByNodeId) {}
