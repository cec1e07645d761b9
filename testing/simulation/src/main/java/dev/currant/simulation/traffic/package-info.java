/**
 * Traffic scenarios: the standard mix on a large catalog, plus one event that attacks the estimator
 * or the hold. journal/estimator-results.md has the results.
 */
package dev.currant.simulation.traffic;
