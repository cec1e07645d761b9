package dev.currant.simulation.traffic;

import dev.currant.simulation.scenario.Scenario;

/** The round trips between regions a, b and c. Region c is the far one. */
public enum Geometry {
  HEADLINE(12, 70, 62),
  METRO(11, 17, 26),
  OVERSEAS(85, 171, 235);

  private final int abMillis;
  private final int acMillis;
  private final int bcMillis;

  Geometry(int abMillis, int acMillis, int bcMillis) {
    this.abMillis = abMillis;
    this.acMillis = acMillis;
    this.bcMillis = bcMillis;
  }

  void applyTo(Scenario scenario) {
    scenario.setRoundTripsMillis(abMillis, acMillis, bcMillis);
  }
}
