package dev.currant.bench.series;

/** A period in which one traffic entry sent requests. */
public record TrafficPhase(String trafficName, double startSeconds, double endSeconds) {}
