/** The Java client library. */
package dev.currant.client;
