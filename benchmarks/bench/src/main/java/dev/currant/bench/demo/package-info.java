/** The demonstration: three ways to read, side by side, with and without the hold. */
package dev.currant.bench.demo;
