# Serves the shop's requests with ActiveRecord's defaults, which check a pooled connection out for each.
require "active_record"
require "json"

ActiveRecord::Base.establish_connection("mysql2://%<DB_USER>s:%<DB_PASSWORD>s@%<DB_HOST>s:%<DB_PORT>s/%<DB_NAME>s" % ENV.to_h.symbolize_keys)

class Customer < ActiveRecord::Base
  has_many :orders
  has_many :order_items, through: :orders
  validates :email, uniqueness: true
end

class Category < ActiveRecord::Base; end

class Product < ActiveRecord::Base
  belongs_to :category
end

class Order < ActiveRecord::Base
  has_many :order_items
end

class OrderItem < ActiveRecord::Base
  belongs_to :product
end

def list_category(_customer, request)
  products = Product.where(category_id: request["category"], is_active: true)
  products.count
  products.includes(:category).order(:name).offset(20 * (request["page"] - 1)).limit(20).load
end

def show_product(customer, request)
  product = Product.find(request["products"].first)
  product.category
  customer.order_items.exists?(product: product)
end

def search_products(_customer, request)
  Product.where("name LIKE ?", "#{request["text"]}%").order(:name).limit(10).load
end

def list_orders(customer, _request)
  customer.orders.order(id: :desc).limit(5).includes(order_items: :product).load
  customer.orders.sum(:total)
end

def rename_customer(customer, request)
  customer.update!(name: request["text"])
end

def place_order(customer, request)
  Order.transaction do
    products = Product.where(id: request["products"]).order(:id).lock.to_a
    order = customer.orders.create!(total: products.sum(&:price))
    products.each do |product|
      product.decrement!(:stock)
      order.order_items.create!(product: product, price: product.price)
    end
    order
  end
end

$stdout.sync = true
$stdin.each_line do |line|
  request = JSON.parse(line)
  result = send(request["action"], Customer.find_by!(email: request["email"]), request)
  ActiveRecord::Base.clear_active_connections!
  puts result.is_a?(Order) ? result.id : ""
end
