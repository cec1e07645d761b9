/** One multiplexed connection to a node, with its flow control and failure detection. */
package dev.currant.client.internal.connection;
