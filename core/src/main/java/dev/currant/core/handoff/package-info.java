/** The steps that the source and the destination of a slot move take. See journal/slot-moves.md. */
package dev.currant.core.handoff;
