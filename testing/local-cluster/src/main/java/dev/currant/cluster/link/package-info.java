/** The settings of emulated links, and the control protocol that changes them. */
package dev.currant.cluster.link;
