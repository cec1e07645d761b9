/** The RESP encoding: parsers and a writer that work on byte arrays. */
package dev.currant.server.resp;
