/** Open-loop arrivals and key distributions, for any store. The comparison uses them too. */
package dev.currant.bench.mix;
