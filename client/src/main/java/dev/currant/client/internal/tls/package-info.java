/** TLS for sockets and non-blocking channels. */
package dev.currant.client.internal.tls;
