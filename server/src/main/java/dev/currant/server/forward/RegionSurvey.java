package dev.currant.server.forward;

import java.util.Map;
import java.util.Set;

/**
 * What probes show of some of this region's nodes, by node id.
 *
 * @param silentIds those that neither reply nor refuse a connection
 */
public record RegionSurvey(Map<String, NodeHealth> healthById, Set<String> silentIds) {}
