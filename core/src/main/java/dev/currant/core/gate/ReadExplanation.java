package dev.currant.core.gate;

import dev.currant.core.api.RequestOptions;
import dev.currant.core.api.WaitReason;
import dev.currant.core.due.VersionSelector;
import dev.currant.core.estimator.ErrorBudget;
import dev.currant.core.estimator.RiskModel;
import dev.currant.core.estimator.RowScorer;
import dev.currant.core.spi.Row;
import dev.currant.core.time.Times;
import dev.currant.protocol.Versions;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.SequencedMap;

/** Says what the gate would do with one read, and why, without counting it as a read. */
final class ReadExplanation {
  private final ReaderContext context;
  private final GateCheck check;
  private final WaitReason gateReason;

  /** {@code gateReason} is {@link GateCheck#findWaitReason} from before the row was read. */
  ReadExplanation(ReaderContext context, GateCheck check, WaitReason gateReason) {
    this.context = context;
    this.check = check;
    this.gateReason = gateReason;
  }

  SequencedMap<String, String> explainRead(byte[] key, Row row, RequestOptions options) {
    ErrorBudget errorBudget = context.shared.estimator.getErrorBudget();
    RiskModel model = check.snapshot.model();
    long gapNanos =
        check.gapNanos < Times.DISTANT_FUTURE ? check.gapNanos : check.getUnheldGapNanos();
    long scoredGapNanos = Math.clamp(gapNanos, 0, Times.SECOND);
    long exposureNanos = check.computeExposure(scoredGapNanos);
    boolean withinBudget = errorBudget.hasCapacity(check.confidence);
    long watermarkClock = check.getShardClock() - scoredGapNanos;
    RowScorer scorer =
        new RowScorer()
            .prepareReads(
                model, check.getShardClock(), scoredGapNanos, exposureNanos, check.confidence);
    double risk = gapNanos <= 0 ? 0 : scorer.computeRisk(row);
    if (check.gapNanos > 0 && (check.confidence == 0 || gapNanos > model.getMaxGapNanos())) {
      risk = 1 - context.scorer.forecastConfidence(row, check);
    }

    SequencedMap<String, String> fields = new LinkedHashMap<>();
    fields.put("version", Versions.formatVersion(row.version));
    fields.put("gap_ms", Times.formatMillis(gapNanos));
    fields.put("max_estimate_gap_ms", Times.formatMillis(model.getMaxGapNanos()));
    fields.put("writes_per_second", formatNumber(RiskModel.computeWriteRate(row, watermarkClock)));
    fields.put("exposure_ms", Times.formatMillis(exposureNanos));
    fields.put("risk", formatNumber(Math.min(1, risk)));
    fields.put("risk_limit", formatNumber(RiskModel.computeRiskLimit(check.confidence)));
    boolean answers =
        check.mayAnswer()
            && (check.gapNanos <= 0
                || check.confidence == 0
                || (withinBudget && scorer.scoreRead(row) != RiskModel.REFUSED));
    fields.put("decision", !answers ? "wait" : check.gapNanos <= 0 ? "watermark" : "estimate");
    fields.put(
        "reason",
        answers ? explainAnswer() : explainWait(withinBudget, scorer.passesExposureCap(row)));
    fields.put("wait", (answers ? WaitReason.NONE : gateReason).getWireName());
    if (answers && options.tokenless) {
      explainSelection(key, row, options, fields);
    }
    return fields;
  }

  private void explainSelection(
      byte[] key, Row row, RequestOptions options, SequencedMap<String, String> fields) {
    VersionSelector selector = new VersionSelector(context.shared.local.recentVersions);
    selector.findVersions(key, 0, key.length, check.slot, row.version);
    check.selectVersion(selector, options, /* minVersion= */ 0);
    selector.copySelectedRow(row);
    fields.put("version", Versions.formatVersion(row.version));
    long waitNanos = selector.computeSettleNanos() - check.nowNanos;
    if (waitNanos > 0) {
      fields.put("decision", "wait");
      fields.put(
          "reason",
          "a read without SESSION waits %s ms, until a recent write has taken effect at every copy"
              .formatted(Times.formatMillis(waitNanos)));
      fields.put("wait", selector.getWaitReason().getWireName());
    }
  }

  private String explainAnswer() {
    if (check.gapNanos <= 0) {
      return "the peers' watermarks prove that no acknowledged write is missing";
    }
    return check.confidence == 0
        ? "confidence 0 takes the first replica's answer"
        : "the risk is within the limit, and the key is within the exposure cap";
  }

  private String explainWait(boolean withinBudget, boolean passesExposureCap) {
    RiskModel model = check.snapshot.model();
    if (gateReason == WaitReason.QUORUM) {
      return "QUORUM was requested";
    } else if (gateReason == WaitReason.SESSION) {
      return "the session has seen another region later than this replica has heard from it";
    } else if (check.gapNanos == GateCheck.BLOCKED) {
      return "a write in this key's slot is pending and may have been acknowledged";
    } else if (check.confidence == 1) {
      return "confidence 1 takes no estimate";
    } else if (check.keyHeld) {
      return "the peers hold this key's writes, and their watermarks are late";
    } else if (check.gapNanos > model.getMaxGapNanos()) {
      return "the gap is longer than history can speak for";
    } else if (!withinBudget) {
      return "this node's share of the error budget at this confidence is zero or in use";
    } else if (!passesExposureCap) {
      return "the key is read too often for the exposure cap";
    }
    return "the risk exceeds the limit, by the key's write rate or for lack of calibration";
  }

  private static String formatNumber(double value) {
    return String.format(Locale.ROOT, "%.9f", value);
  }
}
