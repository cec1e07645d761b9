/** What a replica offers to the server and to the simulation. */
package dev.currant.core.api;
