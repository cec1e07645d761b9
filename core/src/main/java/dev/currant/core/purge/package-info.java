/** The purge bound, as the other parts of a replica use it. */
package dev.currant.core.purge;
