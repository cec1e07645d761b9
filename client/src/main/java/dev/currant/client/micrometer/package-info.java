/** Metrics of the client. The application must add {@code io.micrometer:micrometer-core}. */
package dev.currant.client.micrometer;
