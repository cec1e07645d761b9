/** The bulk writer. */
package dev.currant.client.internal.bulk;
