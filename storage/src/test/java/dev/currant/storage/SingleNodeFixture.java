package dev.currant.storage;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test one node, not yet opened. */
abstract class SingleNodeFixture {
  @TempDir Path root;
  TestNode node;

  @BeforeEach
  void createNode() {
    node = new TestNode(root, "a0", new AtomicLong(1000));
  }

  @AfterEach
  void closeNode() {
    node.close();
  }
}
