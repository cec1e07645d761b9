package dev.currant.bench.distributed;

import dev.currant.bench.measure.ClientSummary;
import dev.currant.bench.measure.FaultPeriod;
import dev.currant.bench.measure.RequestCounts;
import dev.currant.bench.measure.StockLedger;
import dev.currant.bench.stages.StageBucket;
import dev.currant.history.HistoryReport;
import dev.currant.history.ReadCounts;
import java.util.List;
import java.util.Map;

/**
 * All that a load process outputs: verdicts, histograms and counts.
 *
 * @param clockErrorNanos the largest error bound of its clock since the warm-up began
 */
record ProcessResult(
    double measuredSeconds,
    RequestCounts requests,
    List<ClientSummary> clients,
    List<FaultPeriod.Summary> faults,
    Map<String, Long> errorCounts,
    HistoryReport history,
    List<ReadCounts> readCounts,
    double cpuSeconds,
    long clockErrorNanos,
    List<StockLedger.Part> checkouts,
    List<StageBucket> stages) {}
