/** A reliable, ordered, paced byte stream over datagrams. */
package dev.currant.core.stream;
