package dev.currant.bench.scenario;

import dev.currant.client.RequestOptions;
import dev.currant.protocol.Limits;
import java.util.ArrayList;
import java.util.List;

/** Parses the entries of {@code traffic}, and gives new keys the indexes after the catalog. */
final class TrafficParser {
  /** The confidence of a command without options. */
  static final List<Double> PLAIN_CONFIDENCES = List.of(0.999);

  private static final double MAX_RATE = 100_000_000;

  private final Scenario base;
  private final List<Double> defaultConfidences;
  private final ClientMode defaultClient;
  private final List<Traffic> entries = new ArrayList<>();
  private int nextNewKeyIndex;

  TrafficParser(Scenario base, List<Double> defaultConfidences, ClientMode defaultClient) {
    this.defaultClient = defaultClient;
    this.base = base;
    this.defaultConfidences = defaultConfidences;
    this.nextNewKeyIndex = base.catalog().keyCount();
  }

  List<Traffic> parseEntries(List<Fields> entryFields) {
    for (Fields fields : entryFields) {
      entries.add(parseEntry(fields));
      fields.rejectUnknownFields();
    }
    return List.copyOf(entries);
  }

  /** Reads only the fields that the kind uses, so that any other is reported as unknown. */
  private Traffic parseEntry(Fields fields) {
    Traffic.Kind kind = fields.getConstant("kind", List.of(Traffic.Kind.values()));
    boolean isBulk = kind.isBulk();
    boolean hasReads = !isBulk && kind != Traffic.Kind.REPRICE;
    boolean hasReadRate = hasReads && kind != Traffic.Kind.FOLLOWERS;
    List<String> regions = base.cluster().listRegions();
    boolean isStandard = kind == Traffic.Kind.STANDARD;
    boolean isCheckout = kind == Traffic.Kind.CHECKOUT;
    int catalogKeyCount = base.catalog().keyCount();
    int keyCount =
        isStandard
            ? catalogKeyCount
            : isCheckout ? 1 : fields.getInteger("keys", 1, 1, ScenarioParser.MAX_KEY_COUNT);
    double readsPerSecond = hasReadRate ? parseReadRate(fields, kind) : 0;
    double writesPerSecond =
        isBulk
            ? 0
            : fields.getNumber("writes_per_s", isStandard ? 0.03 * readsPerSecond : 0, 0, MAX_RATE);
    if (!isBulk && readsPerSecond + writesPerSecond == 0) {
      throw fields.createError(
          hasReadRate ? "reads_per_s" : "writes_per_s",
          "must be above 0, or the entry sends nothing");
    }
    List<Integer> readRegions =
        hasReads ? fields.getWordIndexes("read_regions", regions) : List.of();
    if (kind == Traffic.Kind.FOLLOWERS && !fields.hasField("read_regions")) {
      readRegions = List.of(base.findFarRegionIndex());
    }
    List<Double> confidences =
        hasReads ? fields.getNumbers("confidence", defaultConfidences, 0, 1) : defaultConfidences;
    boolean isQuorum = hasReads && fields.getBoolean("quorum", false);
    int fallbackMillis =
        hasReads && fields.hasField("fallback_ms")
            ? fields.getInteger("fallback_ms", 0, 0, Limits.MAX_DEADLINE_MILLIS)
            : RequestOptions.NO_FALLBACK;
    boolean needsOptions =
        isBulk
            || kind == Traffic.Kind.SESSIONS
            || kind == Traffic.Kind.EXPIRY
            || isQuorum
            || fallbackMillis != RequestOptions.NO_FALLBACK
            || (hasReads && !confidences.equals(PLAIN_CONFIDENCES));
    return new Traffic(
        kind,
        fields.getText("name", Fields.formatWord(kind)).replaceAll("\\p{Cntrl}", " "),
        parseClient(fields, needsOptions),
        parseTiming(fields, isBulk),
        readsPerSecond,
        writesPerSecond,
        readRegions,
        kind == Traffic.Kind.IMPORT ? List.of(0) : fields.getWordIndexes("write_regions", regions),
        confidences,
        isQuorum,
        fallbackMillis,
        isStandard ? fields.getInteger("page_size", 20, 1, Limits.MAX_KEYS_PER_COMMAND) : 1,
        isBulk || isCheckout ? 0 : fields.getNumber("delete_percent", 0, 0, 100) / 100,
        isStandard ? 0 : parseFirstKeyIndex(fields, kind, keyCount),
        keyCount,
        isCheckout ? fields.getInteger("stock", 1000, 0, Integer.MAX_VALUE) : 0);
  }

  private ClientMode parseClient(Fields fields, boolean needsOptions) {
    ClientMode client =
        fields.getOptionalConstant("client", needsOptions ? ClientMode.JAVA : defaultClient);
    if (needsOptions && client != ClientMode.JAVA) {
      throw fields.createError(
          "client",
          "must be java: plain commands have no confidence, quorum, fallback, session or bulk option");
    }
    return client;
  }

  private double parseReadRate(Fields fields, Traffic.Kind kind) {
    if (kind != Traffic.Kind.SALE || !fields.hasField("read_percent")) {
      return fields.getNumber("reads_per_s", 0, 0, MAX_RATE);
    }
    if (fields.hasField("reads_per_s") || entries.isEmpty()) {
      throw fields.createError(
          "read_percent", "needs an earlier traffic entry, and excludes reads_per_s");
    }
    double percent = fields.getNumber("read_percent", 0, 0, 99);
    return entries.getFirst().readsPerSecond() * percent / (100 - percent);
  }

  private Traffic.Timing parseTiming(Fields fields, boolean isBulk) {
    double unbounded = 2 * ScenarioParser.MAX_SECONDS;
    double startSeconds =
        ScenarioParser.parseStartSeconds(fields, isBulk ? 0 : -base.warmUpSeconds(), base);
    if (isBulk) {
      return new Traffic.Timing(startSeconds, unbounded, unbounded, 0, 0);
    }
    return new Traffic.Timing(
        startSeconds,
        Math.max(0, startSeconds)
            + fields.getNumber("duration_s", unbounded, 0.001, ScenarioParser.MAX_SECONDS),
        fields.getNumber("burst_s", unbounded, 0.001, ScenarioParser.MAX_SECONDS),
        fields.getNumber("gap_s", 0, 0, ScenarioParser.MAX_SECONDS),
        fields.getNumber("ramp_s", 0, 0, ScenarioParser.MAX_SECONDS));
  }

  private int parseFirstKeyIndex(Fields fields, Traffic.Kind kind, int keyCount) {
    if (kind == Traffic.Kind.IMPORT) {
      // No read reaches these indexes.
      return ScenarioParser.MAX_KEY_COUNT;
    }
    if (!fields.hasField("first_rank")) {
      if (keyCount > ScenarioParser.MAX_KEY_COUNT - nextNewKeyIndex) {
        throw fields.createError("keys", "raises the total above " + ScenarioParser.MAX_KEY_COUNT);
      }
      nextNewKeyIndex += keyCount;
      return nextNewKeyIndex - keyCount;
    }
    int firstIndex = fields.getInteger("first_rank", 1, 1, ScenarioParser.MAX_KEY_COUNT) - 1;
    if (firstIndex + keyCount > base.catalog().keyCount()) {
      throw fields.createError(
          "first_rank",
          "with keys reaches rank %d, past catalog.keys, %d"
              .formatted(firstIndex + keyCount, base.catalog().keyCount()));
    }
    return firstIndex;
  }
}
