/** The write-ahead log and its recovery. */
package dev.currant.storage.log;
