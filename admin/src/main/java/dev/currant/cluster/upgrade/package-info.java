/** The last step of a rolling upgrade. */
package dev.currant.cluster.upgrade;
