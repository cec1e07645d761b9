# Timings beside release 0.3.0

Release 0.3.0 and commit 99fe167b ran alternately on 32 vCPUs of AMD EPYC, with at most 0.01 cores of steal time. Each cell lists all runs. [The flash sale](sale-latency-and-steal-time.md) has its own file.

```sh
./currant bench scenarios/checkout.yaml --client java
```

| `--client` | Build | Update p50 in `c`, ms; the limit is 220 | Worst read p99, ms |
| --- | --- | --- | --- |
| `java` | 0.3.0 | 209, 210, 208 | 2.05, 1.92, 1.90 |
| | 99fe167b | 210, 209, 209 | 2.00, 1.90, 1.94 |
| `shared` | 0.3.0 | **328, 328, 330** | 5.79, 5.57, 6.02 |
| | 99fe167b | **328, 332** | 5.98, 5.86 |

Every run sold exactly its million units, and no request failed. One run of `expiry.yaml` at 99fe167b passed, with a read p99 of 1.46 ms.
At 45b8e282, one more run of the sale had 5.9 ms with plain reads, and one 1.6 ms with the Java client.

**Not measured,** for lack of time: the third run of the last row, and `overload.yaml`. `./currant demo` needs five minutes, and was stopped by mistake after 200 s.
