/** Converts the elements of replies to the types of the client's API. */
package dev.currant.client.internal.resp;
