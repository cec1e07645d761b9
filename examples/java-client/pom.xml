<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId>
  <artifactId>price-example</artifactId>
  <version>1</version>

  <properties>
    <exec.mainClass>example.PriceExample</exec.mainClass>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
  </properties>

  <!-- The empty .mvn/jvm.config keeps a checkout's options for JDK 25 from applying here. -->
  <profiles>
    <profile>
      <!-- In the distribution archive. Copy this repository and dependency to your project. -->
      <id>archive</id>
      <activation>
        <activeByDefault>true</activeByDefault>
      </activation>
      <repositories>
        <repository>
          <id>currant</id>
          <url>${project.baseUri}../../maven-repository</url>
        </repository>
      </repositories>
      <dependencies>
        <dependency>
          <groupId>dev.currant</groupId>
          <artifactId>currant-client</artifactId>
          <version>0.4.0</version>
        </dependency>
      </dependencies>
    </profile>
    <profile>
      <!-- A source checkout has no maven-repository/, so the client is compiled with the example. -->
      <id>checkout</id>
      <activation>
        <file>
          <exists>${basedir}/../../client/src</exists>
        </file>
      </activation>
      <dependencies>
        <dependency>
          <groupId>org.jspecify</groupId>
          <artifactId>jspecify</artifactId>
          <version>1.0.1</version>
        </dependency>
      </dependencies>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <compileSourceRoots>
                <root>${basedir}/src/main/java</root>
                <root>${basedir}/../../client/src/main/java</root>
                <root>${basedir}/../../protocol/src/main/java</root>
              </compileSourceRoots>
              <excludes>
                <exclude>**/micrometer/**</exclude>
              </excludes>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <version>3.5.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>exec-maven-plugin</artifactId>
        <version>3.6.3</version>
      </plugin>
    </plugins>
  </build>
</project>
