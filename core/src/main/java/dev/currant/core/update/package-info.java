/** Atomic updates: their types, their evaluation, and the sequencer that orders them. */
package dev.currant.core.update;
