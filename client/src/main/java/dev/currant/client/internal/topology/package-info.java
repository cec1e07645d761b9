/** The cluster's slot map and node addresses, and their refresh. */
package dev.currant.client.internal.topology;
