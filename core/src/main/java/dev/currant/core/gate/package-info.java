/** The read gate: watermarks, waiting reads and quorum reads. */
package dev.currant.core.gate;
