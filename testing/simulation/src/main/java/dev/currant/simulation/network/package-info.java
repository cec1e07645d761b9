/** Links between regions, with delay, loss, duplication, reordering and cuts. */
package dev.currant.simulation.network;
