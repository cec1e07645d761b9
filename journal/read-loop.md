# The cost of a read

## Method

One node with one replica and one I/O thread, 2 million uniform keys of 16 bytes with values of 200, and 50 connections in closed loop. A C driver checks every byte.
All servers stay up on one core of a shared Intel Xeon virtual machine (Emerald Rapids, 2.1 GHz), and the driver gives each 150 ms in turn. Other work makes single turns differ by up to a factor of 2, so a ratio is the median over pairs of adjacent turns.
