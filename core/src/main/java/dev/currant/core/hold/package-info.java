/** The acknowledgement hold: which votes are held, for how long, and who asks for it. */
package dev.currant.core.hold;
