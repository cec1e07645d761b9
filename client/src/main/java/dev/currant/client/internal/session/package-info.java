/** Sessions: their tokens, the creation of their requests, and their reads of the near cache. */
package dev.currant.client.internal.session;
