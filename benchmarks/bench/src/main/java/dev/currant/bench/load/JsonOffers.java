package dev.currant.bench.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Values that are a shop's offers in JSON. The header is the offer's hexadecimal id. The other
 * fields follow while they fit, and a title from a vocabulary of 96 words fills the rest.
 */
final class JsonOffers implements ValueGenerator {
  private static final String ID_PREFIX = "{\"id\":\"";
  private static final String TITLE_PREFIX = ",\"title\":\"";
  private static final String SUFFIX = "\"}";
  private static final int ID_END = ID_PREFIX.length() + 2 * Long.BYTES;
  private static final int FIELD_COUNT = 7;

  /** The fields leave this many bytes for the title, its prefix and the suffix. */
  private static final int RESERVED_BYTES = 40;

  private static final List<String> CURRENCIES = List.of("\"EUR\"", "\"USD\"", "\"GBP\"");
  private static final List<String> CONDITIONS =
      List.of("\"new\"", "\"new\"", "\"used\"", "\"refurbished\"");
  private static final List<String> TITLE_WORDS =
      List.of(
          """
          Wireless Portable Stainless Organic Compact Waterproof Adjustable Rechargeable Foldable
          Ergonomic Digital Classic Premium Outdoor Electric Magnetic Insulated Lightweight Vintage
          Smart Cotton Leather Bamboo Ceramic Steel Glass Wool Oak Silicone Aluminium Black White Red
          Navy Green Grey Beige Silver Yellow Pink Headphones Kettle Backpack Lamp Keyboard Jacket
          Bottle Charger Blanket Speaker Chair Desk Camera Tent Knife Monitor Sneakers Watch Pillow
          Blender Cable Drill Mirror Wallet Towel Helmet Notebook Router Umbrella Toaster Gloves Shelf
          for with and Set Pack Kit Pro Mini Max XL Small Large Men Women Kids Home Office Travel
          Kitchen Garden USB-C LED 4K 500ml
          """
              .strip()
              .split("\\s+", -1));

  @Override
  public byte[] createValue(long header, int length, SplittableRandom random) {
    StringBuilder json = new StringBuilder(length + RESERVED_BYTES);
    json.append(ID_PREFIX).append(HexFormat.of().toHexDigits(header)).append('"');
    for (int fieldIndex = 0; fieldIndex < FIELD_COUNT; fieldIndex++) {
      int fieldStart = json.length();
      if (appendField(json, fieldIndex, random).length() > length - RESERVED_BYTES) {
        json.setLength(fieldStart);
        break;
      }
    }
    json.append(TITLE_PREFIX);
    while (json.length() < length - SUFFIX.length()) {
      json.append(drawElement(TITLE_WORDS, random)).append(' ');
    }
    json.setLength(length - SUFFIX.length());
    return json.append(SUFFIX).toString().getBytes(ISO_8859_1);
  }

  @Override
  public long readHeader(byte[] value) {
    long header = 0;
    for (int index = ID_PREFIX.length(); index < ID_END; index++) {
      if (index >= value.length || !HexFormat.isHexDigit(value[index])) {
        return INVALID_HEADER;
      }
      header = (header << 4) | HexFormat.fromHexDigit(value[index]);
    }
    return header;
  }

  private static StringBuilder appendField(
      StringBuilder json, int fieldIndex, SplittableRandom random) {
    return switch (fieldIndex) {
      case 0 -> json.append(",\"price\":").append(random.nextInt(100, 100_000));
      case 1 -> json.append(",\"stock\":").append(random.nextInt(1000));
      case 2 -> json.append(",\"product_id\":").append(random.nextInt(400_000_000));
      case 3 -> json.append(",\"seller_id\":").append(random.nextInt(100_000));
      case 4 -> json.append(",\"currency\":").append(drawElement(CURRENCIES, random));
      case 5 -> json.append(",\"condition\":").append(drawElement(CONDITIONS, random));
      default -> json.append(",\"updated_at\":").append(1_770_000_000 + random.nextInt(30_000_000));
    };
  }

  private static String drawElement(List<String> elements, SplittableRandom random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
