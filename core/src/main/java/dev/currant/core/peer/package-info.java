/** What a replica knows about each of its peers. */
package dev.currant.core.peer;
