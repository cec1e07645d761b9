/** What a replica needs from its environment: clock, network and disk. */
package dev.currant.core.spi;
