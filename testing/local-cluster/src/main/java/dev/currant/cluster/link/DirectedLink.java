package dev.currant.cluster.link;

/** The settings of the traffic from region {@code source} to region {@code destination}. */
public record DirectedLink(String source, String destination, LinkSettings settings) {
  public boolean hasDirection(String fromRegion, String toRegion) {
    return source.equals(fromRegion) && destination.equals(toRegion);
  }
}
