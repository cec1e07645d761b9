package dev.currant.bench.load;

import dev.currant.bench.measure.ErrorCounter;
import dev.currant.bench.measure.Recorder;
import dev.currant.bench.measure.RequestSample;
import dev.currant.bench.stages.ReadTimer;
import dev.currant.bench.stages.StageSampler;
import dev.currant.bench.stock.StockClient;
import dev.currant.history.ReadRecord;
import java.util.concurrent.CompletableFuture;

/** Sends plain reads through a {@link StockClient}, and records them. Thread-safe. */
record PlainReader(
    int regionIndex, Dataset dataset, Recorder recorder, ErrorCounter errors, StageSampler stages) {
  CompletableFuture<?> sendRead(
      StockClient client, int[] keyIndexes, int trafficIndex, long scheduledNanos) {
    byte[][] keys = dataset.createKeys(keyIndexes);
    ReadTimer timer = stages.sampleRead();
    long sentNanos = recorder.startRequest();
    return client
        .readValues(keys, timer)
        .handle(
            (values, failure) -> {
              long receivedNanos = System.nanoTime();
              for (int index = 0; index < keys.length; index++) {
                if (failure == null) {
                  int writeId = dataset.identifyValue(keyIndexes[index], values[index]);
                  recorder.addRead(
                      ReadRecord.createPlainRead(
                          sentNanos, receivedNanos, keyIndexes[index], regionIndex, writeId));
                } else {
                  errors.addError(RecordingClient.unwrapFailure(failure));
                }
              }
              recorder.finishRequest(
                  new RequestSample(
                      trafficIndex,
                      regionIndex,
                      false,
                      scheduledNanos,
                      sentNanos,
                      receivedNanos,
                      dataset.findShards(keys),
                      keys.length,
                      failure == null ? 0 : keys.length,
                      0,
                      0,
                      0));
              if (timer != null) {
                stages.addRead(
                    timer,
                    new StageSampler.Read(
                        "plain",
                        regionIndex,
                        keys.length,
                        failure != null,
                        scheduledNanos,
                        sentNanos,
                        receivedNanos));
              }
              return failure == null;
            });
  }
}
