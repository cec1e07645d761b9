/** RESP encoding and decoding. */
package dev.currant.client.internal.resp;
