/** The byte stream to one node. */
package dev.currant.client.internal.transport;
