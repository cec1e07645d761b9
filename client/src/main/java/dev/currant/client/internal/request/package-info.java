/** One class per command, which encodes the request and decodes its reply. */
package dev.currant.client.internal.request;
