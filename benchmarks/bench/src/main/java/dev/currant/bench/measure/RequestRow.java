package dev.currant.bench.measure;

/** The statistics of one group of requests. */
public record RequestRow(RequestGroup group, RequestSummary summary) {}
