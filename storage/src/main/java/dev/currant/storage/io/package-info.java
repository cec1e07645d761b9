/** Encodings, files and threads that the other storage packages share. */
package dev.currant.storage.io;
