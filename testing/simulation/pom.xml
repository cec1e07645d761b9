<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.currant</groupId>
    <artifactId>currant</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>currant-simulation</artifactId>
  <description>The seeded fault simulation of the replica and the server.</description>

  <dependencies>
    <dependency>
      <groupId>dev.currant</groupId>
      <artifactId>currant-core</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.currant</groupId>
      <artifactId>currant-server</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.currant</groupId>
      <artifactId>currant-history</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.currant</groupId>
      <artifactId>currant-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.currant</groupId>
      <artifactId>currant-transfer</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Less inlining shortens the JIT compiler's work: journal/seed-cost.md. -->
          <argLine>--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
