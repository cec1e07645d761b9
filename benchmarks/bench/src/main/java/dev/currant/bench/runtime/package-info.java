/** The clock and the threads of one run. */
package dev.currant.bench.runtime;
