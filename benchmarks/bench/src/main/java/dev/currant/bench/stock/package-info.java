/** Sends plain commands through Lettuce, as an application with a stock Redis client does. */
package dev.currant.bench.stock;
