# Bugs 1114 and 1115: two failing seeds

At bf892745, 2 of the 1,800 seeds from 41000000 on failed. Neither is traced, so each may be a fault of the product or of its check. `./currant simulate --seed N --trace` replays them at that commit.

- **1114, seed 41000006, `EXPIRY`.** A read at confidence 1 returned a key as missing by 1799999960559 ms of the deadline clocks, although the previous version's deadline was 1799999960825 and not final.
  The nodes' deadline clocks were 43 s apart in that read. It may be related to bug 1151.
- **1115, seed 41000291, `EXCEPTION`.** An import ended with "another run of this input is in progress or has just finished", which the simulation's operator does not expect.
