/** The command line. */
package dev.currant.cli;
