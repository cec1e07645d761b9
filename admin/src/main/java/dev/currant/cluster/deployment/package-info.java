/** Creates and changes the topology and settings files of a deployed cluster. */
package dev.currant.cluster.deployment;
