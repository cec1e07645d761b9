/** The off-heap row cache. */
package dev.currant.storage.cache;
