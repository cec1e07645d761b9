/** Names and encodings that clients and servers share. */
package dev.currant.protocol;
