/** The JSON mapping that cluster.json and the emulator's control channel share. */
package dev.currant.cluster.json;
