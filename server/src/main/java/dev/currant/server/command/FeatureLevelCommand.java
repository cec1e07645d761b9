package dev.currant.server.command;

import dev.currant.core.spi.FeatureLevel;
import dev.currant.server.membership.LevelReport;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.RespWriter;

/** Executes {@link LevelReport#formatCommand}, without waiting for the disk. */
final class FeatureLevelCommand {
  private FeatureLevelCommand() {}

  static void executeCommand(Arguments arguments, NodeServices services, RespWriter writer) {
    InitCommand.requireOwnIds(arguments, services.config());
    int currentLevel = (int) arguments.parseInteger(3, "current level", 0, Integer.MAX_VALUE);
    int storedLevel = (int) arguments.parseInteger(4, "stored level", 0, Integer.MAX_VALUE);
    FeatureLevel level = services.getFeatureLevel();
    if (storedLevel <= level.getSupportedLevel()) {
      level.prepareLevel(storedLevel);
    }
    if (currentLevel <= level.getSupportedLevel()) {
      level.acceptLevel(currentLevel);
    }
    writer.writeStatus(
        new LevelReport(level.getLevel(), level.getStoredLevel(), level.getSupportedLevel())
            .formatText());
  }
}
